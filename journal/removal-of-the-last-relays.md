# `relay remove` could leave one relay

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With separate parties, the cluster's operator removed one of two relays. The other had no peer, and confirmed no upload.

**Cause.** The command counted the relays of `relays.json`, which only the relay operator has.

**Fix.** Without `--force`, it also counts the relays in `status` that are not leaving. The admin API has no such check.

**Test.** `clusters_operator_cannot_remove_one_of_the_last_two_relays`.

**Cost.** One status request.
