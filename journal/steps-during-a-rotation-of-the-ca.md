# A rotation of the CA cut off clients and relays, while the cluster was healthy

**Found by** an independent, model-run test.

## Other commands used the new CA too early

**Symptom.** After `certificates add-authority`, `relay set-public-urls` gave all relays certificates of the new CA, and a client with the shipped CA trusted 0 of 3. `randomness set-public-urls` and each `add` did the same. The command also reset the certificates' lifetime to 730 days.

**Cause.** `add-authority` overwrote the key of the issuing CA.

**Fix.** The new CA waits in `next-*authority.pem` until `renew`. A repeated `add-authority` keeps it, since clients may ship with it already. `set-public-urls` keeps the expiry.
Refusing those commands would have blocked the replacement of a relay for the months that an update of the clients takes. That remains only for a rotation that an earlier release has begun, whose former key is gone.

**Tests.** `new_authority_issues_nothing_before_the_renewal` and `rotation_that_an_earlier_release_has_begun_issues_nothing_before_the_renewal`.

## A missed step showed only after a restart

**Symptom.** The nodes got certificates of a CA that the relays lacked. `status` was healthy, `node check-stop` approved each restart, and after the third no client could upload. A node that had missed the renewal was hidden likewise.

**Cause.** Certificates are verified only in a handshake, and the connections stay open.

**Fix.** Every 5 s, a relay makes a new handshake with each collector and peer, and a node with one of its peers. A refused certificate raises `certificate_untrusted`, and `node check-stop` refuses while that is listed.

| Other option | Why not |
|---|---|
| Close the connections periodically | It turns the omission into an outage at once |
| Report the fingerprints of the trusted CAs, so that `renew` can refuse | It changes the frames of relays and nodes, misses a wrong name or an expired certificate, and `renew` must work while the cluster is down |

**Tests.** `verdict_names_relays_that_lack_the_new_authority` and `verdict_names_a_node_that_has_missed_the_renewal`.

**Cost.** Those handshakes, and one status request per node for each pass over its peers. `renew` still does not refuse, so a relay that restarts before it has the CA cannot deliver until it gets it.
