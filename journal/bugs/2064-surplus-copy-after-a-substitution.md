# A member that returned to its position kept a surplus copy

`simulator --erasure-coded --seed=184` ended with four copies of a small chunk, which `gc --wait` did not reduce. No data was at risk.

A member had installed a copy that the layout gave to others, and had queued it for repair, which would have dropped it. Then another node was substituted for it.
A member without a position accepts every record that it has, so the repair ended with the copy in place. When the member returned to the same position, its stored position had not changed, so it did not reconcile.

A replica now forgets its stored position while it has none. That costs one reconciliation after each substitution, and also covers the records that it installs meanwhile.
