# Seeds that fail, with no cause found (open)

Each fails on `7721a58d`, and the first two on `39c30a9c` too.

| Seed | How it shows |
|---|---|
