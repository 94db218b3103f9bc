# `certificates renew` issued from an expired CA

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a CA older than 10 years, the command printed an expiry two years ahead. The verdict was healthy, and OpenSSL refused the relays.

**Cause.** The command never read the CA's expiry, and rustls ignores that of a trust anchor.

**Fix.** It refuses an expired CA before its first write, and prints the CA's expiry where that is the earlier one. Limiting the certificates to the CA's lifetime was rejected, because it would also stop the nodes, which do not need a valid CA.

**Test.** `renewal_considers_the_expiry_of_the_authority` in `crates/asterism/tests/cluster/certificate_expiry.rs`. Another such test found that the first version had already renewed the other parties when it refused:
`renewal_changes_nothing_if_the_authority_of_a_later_party_has_expired`.

**Cost.** None. The verdict does not read the CAs; the alert `CertificateExpiring` covers those of the nodes and the relays.
