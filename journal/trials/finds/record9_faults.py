"""The faults of record9-check."""

from __future__ import annotations

from contextlib import suppress

from lib import record7_faults


class Faults(record7_faults.Faults):
    def brief_outage(self, group: int) -> tuple[list[int], str]:
        """As its base's, which gave up at a peer that another fault had killed, and left the others muted for good."""
        other = self.rng.choice(self.others(group))
        ones, others = self.rng.choice([([group], [other]), ([group], self.others(group)), ([group, other], [group, other])])
        peers = [(own, peer) for own in ones for peer in self.groups[own]]
        for own, peer in peers:
            with suppress(OSError):
                peer.inject(filter={"mute_to": [4 * it + seat for it in others if it != own for seat in range(4)]})
        took = self.nap(2.6, 3.2, 4.5)
        for _, peer in peers:
            while peer.is_running:  # A paused peer must get this too.
                with suppress(OSError):
                    peer.inject(filter={})
                    break
        return sorted({*ones, *others}), f"{ones} to {others} {took}"
