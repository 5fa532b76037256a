# Four fault tests had been loosened

**Found by** a reviewer (a model), who compared them with their earlier forms.

| Test | Was too loose | Now |
|---|---|---|
| `test_gc_ends_beside_a_link_of_200_milliseconds` | Its limit had grown from 20 to 50 s. | 20 s. In eight runs on a busy machine, `gc --wait` took 10 to 11 s. |
| `test_a_removal_right_after_an_accepted_store_loss_keeps_the_intact_chunks` | Its limits had grown from 20 to 60 and 90 s. | 20 s each. |
| `test_a_blocked_move_lets_its_restarted_node_reclaim_space` | It had lost its limit, and accepted any problem beside the lost chunks. | 15 s, exit code 1, and no other problem. |
| `PartialOutageTest` | With a minority down, its check of the backlog could not fail. | The backlog must end within 5 s while the minority is down, and must remain while the majority is. |

`PartialOutageTest` once required a backlog at the moment of the last write in both cases. With a minority down, that depended on whether the last commit had just ended.
