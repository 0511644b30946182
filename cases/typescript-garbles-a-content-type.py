"""The TypeScript client stores a content type that has a file's name in it, by a batch and by a put, and gets it. It must
come back as it was given. `control` has only ASCII. It takes seconds.

It needs Node.js, and the client built by `npm ci` in `typescript/` or in the folder that `ONCEKV_TS` names.
"""

import json
import os
import sys
from pathlib import Path

from lib.fleet import Fleet
from lib.harness import check, judge, require, run

SCRIPT = """
const [module, endpoint, contentType] = process.argv.slice(1);
const client = new (await import(module)).Client({ endpoint });
const typeAfter = (write) => write.then(async () => (await client.get("cv")).contentType, String);
const batch = await typeAfter(client.batch([{ put: "cv", value: "a", contentType }]));
console.log(JSON.stringify({ batch, put: await typeAfter(client.put("cv", "b", { contentType })) }));
"""


@check
def main():
    folder = Path(os.environ.get("ONCEKV_TS") or Path(__file__).resolve().parents[1] / "typescript")
    module = folder.resolve() / "dist/src/index.js"
    require(module.exists(), f"run `npm ci` in {folder}")
    cluster, given = Fleet(1), 'text/plain; name="resume"' if "control" in sys.argv else 'text/plain; name="résumé"'
    url = f"http://127.0.0.1:{cluster.port}"
    got = json.loads(run("node", "--input-type=module", "-e", SCRIPT, module, url, given))
    return judge(set(got.values()) == {given}, f"after a batch: {got['batch']}; after a put: {got['put']}")
