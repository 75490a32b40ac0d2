"""Lets a mock client answer batches with its single calls."""

from troth import TrothError


def forward_batches(client):
    def call_each(function, items):
        results = []
        for item in items:
            try:
                results.append(function(**item))
            except TrothError as error:
                results.append(error)
        return results

    client.get_pledges.side_effect = lambda lookups: call_each(client.get_pledge, lookups)
    client.respond_to_effects.side_effect = lambda responses: call_each(client.respond_to_effect, responses)
