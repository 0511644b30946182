"""An object is put with two tags, one of whose values ends with U+FFFF. Either the put must be refused, or
`GetObjectTagging` must give XML that can be parsed. `control` has U+FFFD there. It takes seconds.
"""

import sys
from urllib.parse import quote
from xml.etree import ElementTree

from lib.access import Secured
from lib.harness import check, judge


@check
def main():
    cluster, text = Secured(), "a\ufffd" if "control" in sys.argv else "a\uffff"
    cluster.must("PUT", "/docs")
    put = cluster.s3("PUT", "/docs/plan", "x-amz-tagging=" + quote(f"owner=ada&title={quote(text)}", safe=""), b"x")
    if put.status == 400 and b"InvalidTag" in put.body and "control" not in sys.argv:
        return "the tag was refused"
    try:
        tags = ElementTree.fromstring(cluster.must("GET", "/docs/plan", "tagging=").body)
    except ElementTree.ParseError as error:
        return judge(False, f"the put got {put.status}, and its tags are no XML: {error}")
    values = [value.text for value in tags.findall(".//{*}Value")]
    return judge(values == ["ada", text], f"the tags' values are {values!a}")
