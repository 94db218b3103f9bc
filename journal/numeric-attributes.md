# Numeric attributes

A tab count's p95, computed from published values, was 30 against a true 44, because the tail was sealed.

- **Boundaries are integers.** A floating-point factor could round differently in two languages, and split a bucket's
  clients over two tags. Growth is a whole percentage, and a number is floored as text.
- **Buckets are in the digest,** as a suffix that other metrics lack, so their digests stay. A flag bit does the same for
  the stored form.
- **A quantile is an interval:** the sealed reports are put all below, then all above the published ones. Capping an
  unpublished bucket at 49 would be narrower but wrong, because the threshold limits clients, not reports. With 6%
  sealed, the browser test's p95 is "at least 28". No alternative was built.
