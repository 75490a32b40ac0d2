"""Which CAs a client trusts after its organization's certified record."""

import unittest

from troth._ca_trust import merge_authorities

FORMER, LATEST = {b"former": 1.0}, {b"latest": 2.0}


class MergeAuthoritiesTest(unittest.TestCase):
    def test_record_adds_and_drops_cas(self):
        self.assertEqual(merge_authorities(FORMER, LATEST | FORMER), [b"latest", b"former"])
        self.assertEqual(merge_authorities(LATEST | FORMER, LATEST), [b"latest"])

    def test_old_record_neither_restores_a_dropped_ca_nor_removes_its_successor(self):
        self.assertEqual(merge_authorities(LATEST, LATEST | FORMER), [b"latest"])
        self.assertEqual(merge_authorities(LATEST, FORMER), [b"latest"])
