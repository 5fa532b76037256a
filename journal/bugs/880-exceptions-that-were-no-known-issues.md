# Broken promises were described as the design (open)

**Found by** a second reader (a model), who compared the documents and tests with those of 0.2.0.

Where two documents differed, we had added the exception to the stronger one. These cases are now known issues. We made no attempt to fix them.

| Case | Expected failure |
|---|---|
| `fsync` and a killed writer with a full journal; the first `statfs`; `EIO` beside a lost node; `ENOSPC` for a reader; a refused record | `test_known_issues_outages.py` |
| Health in two racks; a restart and a removal with `--replicas 1` | `test_known_issues_placement.py` |
| `EINTR` for `ftruncate` | `test_an_ftruncate_to_the_previous_size_gets_no_eintr` |
| `ENODEV` outside the PID namespace | `test_hidden_caller_can_map_a_file_shared` |

Three checks were looser than the program needs:

- The kernel model allowed a visible caller 31 refusals with `EINTR`. It now allows two. In seeds 1 to 400, each of the 13 refused calls succeeded when repeated once.
- `test_copy_joins_majorities_once_all_replicas_have_agreed` ignored `data_lost`, although it has deleted nothing by then.
- `test_truncating_open_waits_for_all_requests_of_a_write` waits for `st_blocks` instead of the size. It now asserts that its write is still pending.
