"""Five options that Hibernate Search and Spring Data can send get a 400, which keeps an application with the first three from starting.

CONTROL=1 leaves the options out.
"""

from harness import CONTROL, QUICK, Cluster, verdict


def option(**given):
    return {} if CONTROL else given


def field(**definition):
    return {"mappings": {"properties": {"it": definition}}}


alias = {"index": "items", "alias": "shop", **option(is_hidden=False)}
highlight = {"fields": {"title": {}}, **option(boundary_scanner_locale="en")}
REQUESTS = [
    ("PUT", "/a", field(type="geo_point", **option(null_value={"lat": 52, "lon": 13}))),
    ("PUT", "/b", field(type="keyword", **option(norms=True))),
    ("PUT", "/c", {"mappings": option(dynamic_date_formats=["yyyy-MM-dd"])}),
    ("POST", "/_aliases", {"actions": [{"add": alias}]}),
    ("POST", "/items/_search", {"highlight": highlight}),
]

with Cluster("--nodes", "1", *QUICK) as c:
    c.ok("PUT", "/items/_doc/1?refresh", {"title": "oak desk"})
    got = [c.call(*request)[0] for request in REQUESTS]
    verdict(set(got) == {200}, f"expected only 200s; got {got}")
