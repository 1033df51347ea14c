package io.sluice.script.library;

import io.sluice.script.runtime.Lambda;
import io.sluice.script.runtime.Location;
import io.sluice.script.runtime.Run;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fixed table of types, constants and methods. The compiler emits no call that is not in it, or in the runtime. */
@SuppressWarnings("JavaUtilDate")
public final class Library {
    private record Call(String name, int arguments) {}

    private static final Map<String, Class<?>> TYPES = new HashMap<>();
    private static final Map<Call, List<Member>> MEMBERS = new HashMap<>();
    private static final Map<Class<?>, Map<String, Field>> CONSTANTS = new HashMap<>();

    private static final String DAYS =
            "getYear getMonth getMonthValue getDayOfMonth getDayOfWeek getDayOfYear plusYears"
                    + " plusMonths plusWeeks plusDays minusYears minusMonths minusWeeks minusDays withYear withMonth withDayOfMonth"
                    + " plus(long,TemporalUnit) minus(long,TemporalUnit) until(Temporal,TemporalUnit) get getLong isBefore isAfter"
                    + " isEqual format parse ";
    private static final String TIMES =
            "getHour getMinute getSecond getNano plusHours plusMinutes plusSeconds minusHours"
                    + " minusMinutes minusSeconds withHour withMinute withSecond withNano truncatedTo toLocalDate ";

    static {
        types(
                void.class,
                boolean.class,
                byte.class,
                short.class,
                char.class,
                int.class,
                long.class,
                float.class,
                double.class);
        types(Object.class, CharSequence.class, StringBuilder.class, System.class, Objects.class, Arrays.class);
        types(
                Collection.class,
                List.class,
                ArrayList.class,
                Set.class,
                HashSet.class,
                LinkedHashSet.class,
                TreeSet.class);
        types(
                Iterable.class,
                Map.class,
                HashMap.class,
                LinkedHashMap.class,
                TreeMap.class,
                Collections.class,
                Collectors.class);
        TYPES.put("def", Object.class);
        TYPES.put("Map.Entry", Map.Entry.class);
        TYPES.put("Comparator", Lambda.OfTwo.class);
        TYPES.put("Stream", Streams.Flow.class);
        TYPES.put("Optional", Streams.Maybe.class);
        TYPES.put("GeoPoint", Location.class);

        jdk(
                Math.class,
                "abs(double) max(double,double) min(double,double) round(double) signum(double) floor ceil rint sqrt"
                        + " cbrt pow exp expm1 log log10 log1p sin cos tan asin acos atan atan2 sinh cosh tanh hypot toRadians toDegrees");
        jdk(Number.class, "byteValue shortValue intValue longValue floatValue doubleValue");
        jdk(Boolean.class, "booleanValue parseBoolean valueOf(boolean) compare");
        jdk(Byte.class, "parseByte valueOf(byte) compare");
        jdk(Short.class, "parseShort valueOf(short) compare");
        jdk(
                Integer.class,
                "parseInt(String) parseInt(String,int) valueOf(int) toString(int) toHexString compare max min sum signum");
        jdk(
                Long.class,
                "parseLong(String) parseLong(String,int) valueOf(long) toString(long) toHexString compare max min sum signum");
        jdk(Float.class, "parseFloat valueOf(float) toString(float) compare max min sum isNaN isInfinite isFinite");
        jdk(Double.class, "parseDouble valueOf(double) toString(double) compare max min sum isNaN isInfinite isFinite");
        jdk(
                Character.class,
                "charValue valueOf compare isDigit(int) isLetter(int) isLetterOrDigit(int) isWhitespace(int)"
                        + " isUpperCase(int) isLowerCase(int) toUpperCase(char) toLowerCase(char)");
        jdk(BigInteger.class, "signum");
        jdk(String.class, "substring trim startsWith endsWith equalsIgnoreCase compareToIgnoreCase");
        jdk(Locale.class, "");
        jdk(Map.Entry.class, "getKey getValue setValue");
        jdk(Iterator.class, "hasNext next");

        jdk(
                ZonedDateTime.class,
                DAYS + TIMES + "toInstant toEpochSecond toLocalDateTime getZone getOffset withZoneSameInstant"
                        + " ofInstant(Instant,ZoneId) of(int,int,int,int,int,int,int,ZoneId) of(LocalDateTime,ZoneId)");
        jdk(OffsetDateTime.class, DAYS + TIMES + "toInstant toEpochSecond toZonedDateTime");
        jdk(LocalDateTime.class, DAYS + TIMES + "atZone toInstant ofInstant");
        jdk(LocalDate.class, DAYS + "of(int,int,int) atStartOfDay toEpochDay");
        jdk(
                Instant.class,
                "ofEpochMilli ofEpochSecond parse toEpochMilli getEpochSecond getNano atZone isBefore isAfter plusMillis"
                        + " plusSeconds minusMillis minusSeconds plus(long,TemporalUnit) minus(long,TemporalUnit) truncatedTo until(Temporal,TemporalUnit)");
        jdk(Duration.class, "between toDays toHours toMinutes getSeconds toMillis abs");
        jdk(ZoneId.class, "of(String) getId");
        jdk(ZoneOffset.class, "getTotalSeconds");
        jdk(DayOfWeek.class, "getValue");
        jdk(Month.class, "getValue");
        jdk(ChronoUnit.class, "between");
        jdk(ChronoField.class, "");
        jdk(DateTimeFormatter.class, "format withZone");
        jdk(Date.class, "getTime toInstant new(long)");

        jdk(Exception.class, "getMessage new(String)");
        for (Class<?> failure : List.of(
                RuntimeException.class,
                IllegalArgumentException.class,
                IllegalStateException.class,
                NumberFormatException.class,
                ArithmeticException.class,
                NullPointerException.class,
                ClassCastException.class,
                IndexOutOfBoundsException.class,
                UnsupportedOperationException.class,
                NoSuchElementException.class,
                DateTimeException.class)) jdk(failure, "new(String)");
        types(DateTimeParseException.class);

        for (Class<?> own : List.of(
                Basics.class,
                Strings.class,
                LetterCase.class,
                Lists.class,
                Maps.class,
                Comparators.class,
                Streams.class,
                Scores.class,
                Distances.class,
                ClockAndRandom.class)) own(own);
        // A subtype comes before its supertypes, since it has more of them.
        MEMBERS.replaceAll((_, members) -> members.stream()
                .sorted(Comparator.comparingLong((Member member) -> -members.stream()
                                .filter(other -> other.owner().isAssignableFrom(member.owner()))
                                .count())
                        .thenComparing(member -> member.owner().getName()))
                .toList());
    }

    private Library() {}

    /** The type of that name, which may have its package. {@code def} is {@code Object}. */
    public static @Nullable Class<?> type(String name) {
        return TYPES.get(name.startsWith("java.") ? name.substring(name.lastIndexOf('.') + 1) : name);
    }

    public static @Nullable Field constant(Class<?> owner, String name) {
        return CONSTANTS.getOrDefault(owner, Map.of()).get(name);
    }

    /** The methods that some value has by that name. The first whose owner fits is the one to call. */
    public static List<Member> methods(String name, int arguments) {
        return members(name, arguments).filter(member -> !member.isStatic()).toList();
    }

    public static @Nullable Member staticMethod(Class<?> owner, String name, int arguments) {
        return members(name, arguments)
                .filter(member -> member.isStatic() && member.owner() == owner)
                .findFirst()
                .orElse(null);
    }

    public static List<Member> all() {
        return MEMBERS.values().stream().flatMap(List::stream).toList();
    }

    private static Stream<Member> members(String name, int arguments) {
        return MEMBERS.getOrDefault(new Call(name, arguments), List.of()).stream();
    }

    private static void types(Class<?>... types) {
        for (Class<?> type : types) TYPES.put(type.getSimpleName(), type);
    }

    /** Adds the type, its constants and those methods. A name without parameters stands for all that have it. */
    private static void jdk(Class<?> type, String signatures) {
        if (!type.isMemberClass()) types(type);
        Map<String, Field> constants = new HashMap<>();
        for (Field field : type.getFields()) {
            if (Modifier.isStatic(field.getModifiers()) && (field.getType().isPrimitive() || field.getType() == type))
                constants.put(field.getName(), field);
        }
        CONSTANTS.put(type, constants);

        Map<String, List<Executable>> offered = new HashMap<>();
        Stream.<Executable>concat(Arrays.stream(type.getMethods()), Arrays.stream(type.getConstructors()))
                .filter(target -> !target.isSynthetic())
                .forEach(target -> offered.computeIfAbsent(nameOf(target), _ -> new ArrayList<>())
                        .add(target));
        for (String signature : signatures.split(" ", -1)) {
            if (signature.isEmpty()) continue;
            int open = signature.indexOf('(');
            List<Executable> found =
                    offered.getOrDefault(open < 0 ? signature : signature.substring(0, open), List.of()).stream()
                            .filter(target -> open < 0 || parametersOf(target).equals(signature.substring(open)))
                            .toList();
            if (found.isEmpty()) throw new IllegalStateException(type + " has no " + signature);
            for (Executable target : found) {
                boolean isStatic = !(target instanceof Method) || Modifier.isStatic(target.getModifiers());
                add(new Member(type, isStatic, nameOf(target), List.of(target.getParameterTypes()), target));
            }
        }
    }

    private static String nameOf(Executable target) {
        return target instanceof Method ? target.getName() : Member.NEW;
    }

    private static String parametersOf(Executable target) {
        return Arrays.stream(target.getParameterTypes())
                .map(Class::getSimpleName)
                .collect(Collectors.joining(",", "(", ")"));
    }

    private static void own(Class<?> holder) {
        for (Method method : holder.getDeclaredMethods()) {
            if (!Modifier.isPublic(method.getModifiers())) continue;
            List<Class<?>> parameters = Arrays.stream(method.getParameterTypes())
                    .filter(type -> type != Run.class)
                    .toList();
            Static on = method.getAnnotation(Static.class);
            if (on == null) {
                add(new Member(
                        parameters.getFirst(),
                        false,
                        method.getName(),
                        parameters.subList(1, parameters.size()),
                        method));
                continue;
            }
            for (Class<?> owner : on.value())
                add(new Member(owner, true, on.name().isEmpty() ? method.getName() : on.name(), parameters, method));
        }
    }

    private static void add(Member member) {
        List<Member> members = MEMBERS.computeIfAbsent(
                new Call(member.name(), member.parameters().size()), _ -> new ArrayList<>());
        for (Member other : members) {
            if (other.owner() == member.owner() && other.isStatic() == member.isStatic())
                throw new IllegalStateException(member + " clashes with " + other);
        }
        members.add(member);
    }
}
