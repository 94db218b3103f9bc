# A split upload disclosed private samples

**Found by** a review of the code.

**Symptom.** A Rust client had 32 measurements of differentially private metrics, and split their upload into halves after two unknown outcomes. The first receipt acknowledged
29 or 30 of them instead of 16. The remaining count was the number of sampled reports in the second half, and without any, the relay got no second upload. No report was lost.

**Cause.** A receipt removed the entries whose report had the same bytes as one in the upload. All reports from [outside a sample](private-sample-disclosure.md) are empty, so one of them matched all others.

**Fix.** The core, which the C client shares, identifies a report by its bytes and its metric. A private metric has one report per epoch. The TypeScript client uses IDs, and did not have the mistake.

**Tests.** `split_upload_does_not_disclose_the_sample`, and the same case in `private-sample.test.ts`.

**Cost.** 8 bytes of memory per report in an upload. The stored format is unchanged.
