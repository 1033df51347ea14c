package io.sluice.check.judge;

import io.sluice.check.history.Event;
import io.sluice.check.history.Event.AliasRead;
import io.sluice.check.history.Event.Attempt;
import io.sluice.check.history.Event.Doc;
import io.sluice.check.history.Event.Get;
import io.sluice.check.history.Event.Reading;
import io.sluice.check.history.Event.Revision;
import io.sluice.check.history.Event.Search;
import io.sluice.check.history.Event.Selection;
import io.sluice.check.history.Event.Step;
import io.sluice.check.history.Event.View;
import io.sluice.check.history.Event.Write;
import io.sluice.check.judge.HealthyCopyJudge.Stretch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Judges a whole history: the events of every recorder, and those of the store in the order of its commits. */
public final class Judge {
    private final List<Event> events;
    private final Limits limits;
    private final Verdict verdict = new Verdict();
    private final FailureJudge failures = new FailureJudge(verdict);
    private final Map<String, WriteSequence> ledgers = new TreeMap<>();
    private final Map<String, List<Doc>> contents = new HashMap<>();

    private Judge(List<Event> events, Limits limits) {
        this.events = events;
        this.limits = limits;
    }

    public static Verdict judge(List<Event> events, Limits limits) {
        Judge judge = new Judge(events, limits);
        List<Search> answered = judge.all(Search.class).stream()
                .filter(search -> search.call().status() == 200)
                .sorted(Comparator.comparingLong(search -> search.call().end()))
                .toList();
        judge.fillLedgers(answered);
        judge.judgeClients(answered);
        judge.judgeSelections();
        judge.judgeStories();
        judge.judgeStore(answered);
        judge.judgeRun();
        return judge.verdict;
    }

    /** The objects that cleanup has yet to remove. */
    public static List<String> garbage(List<Event> events, Limits limits) {
        return new Judge(events, limits).bucket().garbage();
    }

    private void fillLedgers(List<Search> answered) {
        all(Event.Contents.class).forEach(hits -> contents.put(hits.digest(), hits.docs()));
        for (Write write : all(Write.class)) {
            ledger(write.change().shard()).add(write);
            verdict.count(
                    write.revision() != null
                            ? "writes_acknowledged"
                            : WriteSequence.isInDoubt(write) ? "writes_in_doubt" : "writes_refused");
        }
        for (Get get : all(Get.class)) {
            Doc doc = get.doc();
            if (doc != null) ledger(get.shard()).saw(doc, get.call());
        }
        for (Event.CopyGet get : all(Event.CopyGet.class)) {
            Doc doc = get.doc();
            if (doc != null) ledger(get.shard()).saw(doc, get.call());
        }
        Set<String> learned = new HashSet<>();
        for (Search search : answered) {
            for (View view : search.views()) {
                WriteSequence ledger = ledger(view.shard());
                ledger.known.add(search.call().end(), view.maxSeqNo(), search);
                if (learned.add(view.contents())) hits(view).forEach(doc -> ledger.saw(doc, search.call()));
                hits(view).forEach(doc -> ledger.stoodAt(doc, view.maxSeqNo()));
            }
        }
        for (Get get : all(Get.class)) {
            Doc doc = get.doc();
            WriteSequence ledger = ledger(get.shard());
            if (doc != null)
                ledger.stoodAt(doc, ledger.known.before(get.call().start()).value());
        }
        ledgers.values().forEach(WriteSequence::finish);
    }

    private void judgeClients(List<Search> answered) {
        List.copyOf(ledgers.keySet()).forEach(shard -> writeJudge(shard).judgeWrites());
        all(Get.class).forEach(get -> writeJudge(get.shard()).judge(get));
        for (Search search : all(Search.class)) {
            boolean ok = search.call().status() == 200;
            verdict.count(ok ? "searches_answered" : "searches_unanswered");
            if (!ok) failures.judge(search.call());
        }
        all(Event.ServerError.class).forEach(failures::judge);
        all(Event.PageAgain.class)
                .forEach(page ->
                        verdict.check(Rule.PAGE_IS_REPEATED, page.first().equals(page.again()), page));
        SearchJudge searches = new SearchJudge(this::ledger, this::hits, namesakes(), verdict, limits);
        searches.judge(answered, all(Write.class), all(Event.Refresh.class));
        for (Event.CopyGet get : all(Event.CopyGet.class)) {
            verdict.count(get.answered() ? "copy_gets_answered" : "copy_gets_unanswered");
            if (get.answered()) searches.judge(get);
            else failures.judge(get.call());
        }
        for (Event.Lookup lookup : all(Event.Lookup.class)) {
            verdict.count("terms_lookups");
            verdict.check(Rule.GET_SEES_LATEST, lookup.found().equals(List.of(lookup.written())), lookup);
        }
    }

    private void judgeSelections() {
        SelectionJudge judge = new SelectionJudge(this::ledger, verdict);
        for (Selection selection : all(Selection.class)) {
            if (selection.call().status() == 200) judge.judge(selection);
            else failures.judge(selection.call());
        }
        all(Event.Ranking.class).forEach(judge::judge);
    }

    private void judgeStories() {
        var steps = grouped(Step.class, Step::scope);
        var readings = grouped(Reading.class, Reading::scope);
        grouped(Attempt.class, Attempt::scope)
                .forEach((scope, attempts) -> new MarkJudge(
                                attempts, steps.getOrDefault(scope, List.of()), verdict, limits)
                        .judge(readings.getOrDefault(scope, List.of())));
        grouped(AliasRead.class, AliasRead::alias)
                .forEach((alias, reads) ->
                        reads.forEach(new AliasJudge(steps.getOrDefault(alias, List.of()), verdict, limits)::judge));
        for (Event.ReadBack read : all(Event.ReadBack.class)) {
            verdict.check(
                    read.byToken() ? Rule.TOKEN_IS_HONOURED : Rule.REFRESH_IS_VISIBLE,
                    read.found().containsAll(read.written()),
                    read);
            verdict.check(
                    Rule.ONE_GENERATION,
                    Set.copyOf(read.found()).size() == read.found().size(),
                    read);
        }
        all(Event.Counter.class).forEach(new CounterJudge(verdict)::judge);
        var offerChanges = grouped(Event.OfferChange.class, Event.OfferChange::index);
        grouped(Event.OfferSearch.class, Event.OfferSearch::index)
                .forEach((index, searches) ->
                        searches.forEach(new OfferJudge(offerChanges.getOrDefault(index, List.of()), verdict)::judge));
        var vectorChanges = grouped(Event.VectorChange.class, Event.VectorChange::index);
        grouped(Event.VectorSearch.class, Event.VectorSearch::index)
                .forEach((index, searches) -> searches.forEach(
                        new VectorJudge(vectorChanges.getOrDefault(index, List.of()), verdict)::judge));
        all(Event.EndedJob.class).forEach(new JobJudge(verdict)::judge);
        var pricings = grouped(Event.Pricing.class, Event.Pricing::index);
        RewindJudge rewinds = new RewindJudge(all(Event.Fault.class), verdict, limits);
        all(Event.Rewind.class)
                .forEach(rewind -> rewinds.judge(rewind, pricings.getOrDefault(rewind.index(), List.of())));
        all(Event.Rebuilt.class)
                .forEach(index -> verdict.check(
                        Rule.REBUILT_EXACTLY,
                        index.missing().isEmpty() && index.unexpected().isEmpty(),
                        index));
        all(Event.Purge.class).forEach(new PurgeJudge(verdict)::judge);
        for (Event.Forbidden write : all(Event.Forbidden.class)) {
            Rule rule = switch (write.ban()) {
                case DELETED_INDEX -> Rule.DELETED_TAKES_NO_WRITE;
                case WRITE_BLOCK -> Rule.BLOCKED_TAKES_NO_WRITE;
                case NEWER_DELETE -> Rule.DELETE_IS_REMEMBERED;
            };
            verdict.check(rule, write.call().status() / 100 != 2, write);
        }
    }

    private void judgeStore(List<Search> answered) {
        // Without the store's part, its rules stay unjudged.
        if (all(Event.Stored.class).isEmpty()) return;
        BucketReplay bucket = bucket();
        StoreJudge judge = new StoreJudge(bucket, all(Event.Pause.class), namesakes(), verdict, limits);
        for (Write write : all(Write.class)) {
            Revision revision = write.revision();
            if (revision != null)
                judge.judge(write, revision, ledger(write.change().shard()));
        }
        answered.forEach(search -> search.views().forEach(view -> judge.judge(search, view, ledger(view.shard()))));
        all(Event.CopyGet.class).stream()
                .filter(Event.CopyGet::answered)
                .forEach(get -> judge.judge(get, ledger(get.shard())));
        all(Event.Barrier.class).forEach(judge::judge);
        HealthyCopyJudge copies = new HealthyCopyJudge(bucket, all(Event.Overload.class), verdict, limits);
        healthyStretches().forEach(stretch -> copies.judge(stretch, answered));
        for (Event.Quiet quiet : all(Event.Quiet.class)) {
            List<String> garbage = bucket.garbage();
            verdict.check(
                    Rule.BUCKET_IS_CLEAN,
                    garbage.isEmpty() && quiet.uploads() == 0,
                    quiet,
                    garbage.size() + " objects",
                    garbage.stream().limit(20).toList());
            verdict.keepHighest("cleanup_ms", Math.max(0, bucket.lastDeletion() - quiet.start()) / Limits.MILLI);
        }
    }

    private List<Stretch> healthyStretches() {
        List<Stretch> stretches = new ArrayList<>();
        for (Event event : events) {
            switch (event) {
                case Event.Calm(long start, long end) -> stretches.add(new Stretch(start, end, Set.of()));
                case Event.PlannedStop(String node, long start, long end) ->
                    stretches.add(new Stretch(start, end, Set.of(node)));
                case Event.Lame(String node, long start, long end) ->
                    stretches.add(new Stretch(start, end, Set.of(node)));
                default -> {}
            }
        }
        return stretches;
    }

    private void judgeRun() {
        for (Event.Audit audit : all(Event.Audit.class)) {
            verdict.check(Rule.RECOVERS, audit.failure().isEmpty(), audit);
            verdict.keepHighest("recovery_ms", (audit.end() - audit.start()) / Limits.MILLI);
        }
        ServiceJudge service = new ServiceJudge(
                all(Write.class), all(Get.class), all(Event.CopyGet.class), all(Search.class), verdict);
        all(Event.PlannedStop.class).forEach(service::judge);
        all(Event.Lame.class).forEach(service::judge);
        all(Event.Calm.class).forEach(calm -> service.judge(calm, all(Event.Overload.class)));
        all(Event.Held.class)
                .forEach(held ->
                        verdict.check(Rule.MEMORY_IS_RETURNED, held.bytes() <= Limits.IDLE_REQUEST_BYTES, held));
        all(Event.Crash.class).forEach(crash -> verdict.check(Rule.NO_CRASH, false, crash));
        all(Event.Fault.class).forEach(_ -> verdict.count("faults"));
        all(Event.Overload.class).forEach(_ -> verdict.count("overloaded_seconds"));
    }

    private Namesakes namesakes() {
        return new Namesakes(all(Event.Replaced.class));
    }

    private BucketReplay bucket() {
        return new BucketReplay(all(Event.Stored.class), all(Event.Manifest.class), verdict, limits);
    }

    private WriteJudge writeJudge(String shard) {
        return new WriteJudge(ledger(shard), verdict, limits);
    }

    private WriteSequence ledger(String shard) {
        return ledgers.computeIfAbsent(shard, _ -> new WriteSequence(verdict, limits));
    }

    private List<Doc> hits(View view) {
        return Objects.requireNonNull(contents.get(view.contents()), "the history lacks the hits of a search");
    }

    private <T> Map<String, List<T>> grouped(Class<T> type, Function<T, String> key) {
        return all(type).stream().collect(Collectors.groupingBy(key));
    }

    private <T> List<T> all(Class<T> type) {
        return events.stream().filter(type::isInstance).map(type::cast).toList();
    }
}
