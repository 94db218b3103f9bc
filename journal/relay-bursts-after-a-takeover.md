# Bursts after a relay's restart or takeover

**Found by** an independent, model-run test of the relays.

**Symptom.** A relay reloaded a partly delivered file that had waited for `min_sources`, and sent about 190 of its 256 envelopes in one batch.

**Cause.** `drawn_ms` was estimated in the header's deferred window, and lay after the end of the window that replaced it.

**Fix.** When a window's end moves earlier, `drawn_ms` is limited to the current time. Test: `partly_delivered_file_that_waits_for_sources_again_is_spread`.

**What remains.** A clock ahead makes a copied or reloaded file overdue: `known_issue_takeover_with_a_clock_ahead_sends_a_file_at_once`. No fix was tried.
A real backlog looks the same, and restarting every overdue window would delay it and change its order.

A holder with enough sources also ends the deferral of a copy whose owner still waits, so that file is overdue at a takeover: `known_issue_takeover_of_a_file_that_waits_for_sources_sends_it_at_once`.
Ending the deferral only at the owner has not been tried.
