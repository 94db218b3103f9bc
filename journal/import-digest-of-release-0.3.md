# An interrupted `submit` of 0.3.0 started again if its file repeated a client

**Found by** an independent, model-run test of the clients.

**Symptom.** Release 0.3.0 was killed while it submitted a file of a `single_value` metric in which one client had two rows. After the upgrade and a rollover, the same command counted all 60 clients in the next epoch too.

**Cause.** `submit` now omits a client's later rows before it computes the digest that identifies an import. Release 0.3.0 included them.

**Fix.** If the store has progress under the digest of all rows, `submit` resumes with all rows, as 0.3.0 would.

**Test.** `submit_resumes_an_import_of_release_0_3_that_repeats_a_client`.

**Cost.** The omitted rows stay in memory until the import begins. In an import that is resumed this way after a rollover, a client's later row can still count in the new epoch.
