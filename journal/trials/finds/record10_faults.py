"""The faults of record10-check."""

from __future__ import annotations

import os
import subprocess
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

    def choke(self, group: int) -> tuple[list[int], str]:
        """A surge while the peers of one group, or of all, get a small share of one core."""
        peers, cores = self.rng.choice([self.groups[group], self.net.peers]), os.sched_getaffinity(0)

        def limit(allowed: set[int], nice: int) -> None:
            for peer in peers:
                with suppress(OSError):
                    for task in map(int, os.listdir(f"/proc/{peer.process.pid}/task")):
                        os.sched_setaffinity(task, allowed)
                        os.setpriority(os.PRIO_PROCESS, task, nice)

        rival = subprocess.Popen(["taskset", "-c", str(min(cores)), "timeout", "30", "sh", "-c", "while :; do :; done"])
        limit({min(cores)}, 17 if len(peers) == 4 else 12)
        (self.out / "surge").touch()
        took = self.nap(8, 14)
        (self.out / "surge").unlink(missing_ok=True)
        self.nap(0.1, 4)
        limit(cores, 0)
        rival.terminate()
        return list(range(len(self.groups))), f"{len(peers)} peers {took}"
