"""How many entries an `EffectRunner` handles at once. Java's `BatchSize` is the same."""

_MAX_SIZE = 10_000
_MAX_GROWTH_FACTOR = 4


class BatchSize:
    """Keeps a batch's requests near `target_millis`, also where they are single calls or read a history store."""

    def __init__(self, min_size: int, target_millis: int) -> None:
        self.value = self._min_size = min_size
        self._target_millis = target_millis

    def record_batch(self, size: int, elapsed_millis: int) -> None:
        if size < self.value and elapsed_millis <= self._target_millis:
            return
        fitting_size = size * self._target_millis // max(1, elapsed_millis)
        self.value = max(self._min_size, min(fitting_size, _MAX_GROWTH_FACTOR * self.value, _MAX_SIZE))
