"""A feed fills a writer until its primaries are spread over the group. Nodes then fail, as they take primaries and as they give them back."""

import random
import time
from contextlib import contextmanager

import listings
from listings import VERSIONS, listing
from stage import QUICK_COMPILER, Site
from traffic import SELLERS, Traffic

TEXT_BYTES = 12_000


class Feed(Traffic):
    ACTS = ("spread", "strike", "strike", "gather")
    LISTINGS = 900
    BULKS = (100,)

    @staticmethod
    @contextmanager
    def regions_in(directory, options):
        with Site(
            directory, "--nodes=4", "--processors=1", QUICK_COMPILER, *options
        ) as site:
            yield [site]

    def source(self, stamp):
        """Every version has another text, so that it must be indexed."""
        first = (stamp // VERSIONS * 7919 + stamp % VERSIONS * 104_729) % 1_200_000
        return listing(stamp) | {"text": self.text[first : first + TEXT_BYTES]}

    def prepare(self):
        self.text = random.Random(self.seed).randbytes(500_000).hex(" ", 2)
        mappings = {"mappings": {"properties": listings.FIELDS}}
        self.open_shop(
            mappings, number_of_shards=8, number_of_replicas=3, gc_deletes="1h"
        )
        self.repeat(self.sell, 0.01, SELLERS)
        self.repeat(self.look, 0.3, 2)
        self.repeat(self.shop, 1, 2)

    def writers(self):
        return len(set(self.primaries("items")))

    def spread(self):
        end = time.monotonic() + 70
        while self.writers() < 2 and time.monotonic() < end:
            time.sleep(0.3)
        self.reached("spread primaries", int(self.writers() > 1))
        self.strike(after=0)

    def strike(self, after=8):
        self.note(f"{self.writers()} writers")
        with self.failing_primary(after=after):
            time.sleep(after + 8)

    def gather(self):
        """The feed pauses for long enough to be gathered, and a writer fails about then."""
        self.selling.clear()
        self.strike(after=self.draw.uniform(8, 14))
        self.selling.set()


SCENE = Feed
