"""Four nodes whose system range is recovered from a copy that has missed a change of the rules, which the ranges on n4
have noted.
"""


def keys_of(route, keys):
    return [key for key in keys if (route[0] or "") <= key < (route[1] or "~")]
