# Relays marked complete epochs

**Found by** an independent, model-run test, a model-run reading of the history, and the simulation.

**Symptom.** An epoch with every report was marked if:

1. two neighbors [moved at once](moving-all-relays.md);
2. a relay [booted beside one that was removed by force](boot-after-a-forced-removal.md);
3. a relay and all collectors [restarted beside an empty disk](relay-rollback-without-a-boot.md);
4. both copies of a file [were unreadable](relay-read-errors.md) for 10 minutes, or across a restart.

**Cause.** In the first three, nothing could prove that a disk was current, because two relays could confirm uploads alone. So the relay or the cluster assumed a loss. In the fourth, a timer decided what only the close needs to know.

**Fix.** The [witnesses](relay-witnesses.md) prove that a disk is current. A boot no longer makes a relay unsynchronized, a complete copy keeps its disk ID, and the rules about a start's only neighbor are deleted.
An unreadable file counts as lost only once its epoch drains. The last version gives a start the length of a journal that it cannot read.

**Tests.** These were expected failures: `move_of_two_neighboring_relays_at_once_marks_nothing`, `boot_beside_a_relay_that_is_removed_by_force_marks_nothing`,
`restart_of_all_collectors_and_a_relay_beside_an_empty_disk_marks_nothing` and `long_outage_or_a_restart_in_it_loses_nothing_and_marks_nothing`. The tests of the corresponding real losses still pass.

**Cost.** Both relays answer 503 on `/healthz` while a file is unreadable on both, as before. A real loss of that kind is marked at the close, not after 10 minutes.

## Two seeds of the code before the fix

| Seed | Diagnosis |
|---|---|
| `--relays 91003057` | The third case. All relays lost power while the intact one was cut off from the nodes, just after forced removals of its neighbors. It logged that no peer or collector could vouch for it, and took a new disk ID. |
| `--relay-zones 91004005` | Probably the simulation's own mistake, by its log. A removal preceded the join of its replacement, which left two zones for a moment, and so paired the two relays of one zone. 1.4 s later the simulation erased both, by a status from before. It now destroys a zone only by a status from outside a replacement. |

The log of the second seed did not show the ring, and the seed does not reproduce with the new timing.
