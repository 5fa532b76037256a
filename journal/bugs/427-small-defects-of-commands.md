# Small defects of commands

Independent testers (models) saw each of these once. `test_administration_reports.py` shows all but the last on 0.2.0.

| Symptom | Cause | Fix |
|---|---|---|
| `credential issue` overwrote `authority.pem` through a symlink | The guard compared path strings | It compares the files |
| `node add` of an existing node reset its `node.toml` | The request is repeatable, and the command always wrote the files | Refused if the configuration exists and its node is in the map |
| The first `df` during an outage gave 0 blocks, with success | No figure was known yet | It waits 5 s and gives `EAGAIN`. A wait without limit would hang `umount`, which calls `statfs`. |
| `info` printed a missing name's control characters | The inner error was not escaped | It is |
| `-o read-only`, `-o foreground` and `-o no-polling=true` were refused | Only options with values were mapped | Flags are mapped too |
| `--memory 384` was accepted, and a bad `journal_size` was refused without its key | No range in the parser | Both have ranges |
| `HivefsGcStalled` fired after 60 minutes, not 30 | Its window and its `for` were both 30 minutes | They are 5 and 25 |
