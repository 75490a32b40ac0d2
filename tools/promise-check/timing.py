"""When the workload sends its requests."""

import time


def sleep_until(epoch_seconds):
    time.sleep(max(0, epoch_seconds - time.time()))


def choose_deadline():
    """Deadlines are multiples of 2 s, so that contending rounds close together."""
    return (int(time.time()) // 2 + 4) * 2
