package io.tidewater.pgsql.codec;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.MonthDay;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One zone's offsets at all times, as a line of text. Its words are the first offset, then {@code time:offset} for each
 * change, and then {@code month/day/weekday/second/offset} for each change that recurs every year after those. All are in
 * seconds. A time counts from the change before the last, since that distance repeats and so packs well.
 */
public final class ZoneOffsets {
    /** The time zone database foretells single changes until 2087. In these years each date falls on each weekday. */
    private static final int FIRST_REGULAR_YEAR = 2088;

    private static final int REGULAR_YEARS = 12;

    /** In seconds since 1970: the changes before this decide all later ones. */
    public static final long HORIZON =
            LocalDate.of(FIRST_REGULAR_YEAR + REGULAR_YEARS, 1, 1).toEpochDay() * 86_400;

    private ZoneOffsets() {}

    /** The changes from one second since 1970 until another, without the first and with the last. */
    public static List<ZoneOffsetTransition> changes(ZoneRules rules, long after, long through) {
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        for (ZoneOffsetTransition change = rules.nextTransition(Instant.ofEpochSecond(after));
                change != null && change.toEpochSecond() <= through;
                change = rules.nextTransition(change.getInstant())) {
            changes.add(change);
        }
        return changes;
    }

    public static ZoneOffsetTransition change(long second, ZoneOffset before, ZoneOffset after) {
        return ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(second, 0, before), before, after);
    }

    /**
     * @param changes all until the {@link #HORIZON}
     * @return empty if the last years follow no yearly rule
     */
    public static Optional<String> describe(ZoneOffset first, List<ZoneOffsetTransition> changes) {
        List<ZoneOffsetTransition> late = changes.stream()
                .filter(change -> change.getDateTimeBefore().getYear() >= FIRST_REGULAR_YEAR)
                .toList();
        int perYear = late.size() / REGULAR_YEARS;
        List<ZoneOffsetTransitionRule> yearly = IntStream.range(0, perYear)
                .mapToObj(nth -> ruleOf(IntStream.range(0, REGULAR_YEARS)
                        .mapToObj(year -> late.get(year * perYear + nth))
                        .toList()))
                .toList();
        int regular = countRegular(changes, yearly);
        if (regular < late.size()) {
            return Optional.empty();
        }
        var line = new StringBuilder().append(first.getTotalSeconds());
        // The first regular change stays, since it says when the yearly rules begin.
        for (int i = 0; i < changes.size() - Math.max(0, regular - 1); i++) {
            line.append(' ')
                    .append(changes.get(i).toEpochSecond() - origin(changes, i))
                    .append(':')
                    .append(changes.get(i).getOffsetAfter().getTotalSeconds());
        }
        yearly.forEach(rule -> line.append(' ').append(word(rule)));
        return Optional.of(line.toString());
    }

    static ZoneRules parse(String line) {
        List<String> words = Splitter.on(' ').splitToList(line);
        ZoneOffset first = ZoneOffset.ofTotalSeconds(Integer.parseInt(words.getFirst()));
        ZoneOffset before = first;
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        List<long[]> recurring = new ArrayList<>();
        for (String word : words.subList(1, words.size())) {
            long[] numbers = Splitter.onPattern("[:/]")
                    .splitToStream(word)
                    .mapToLong(Long::parseLong)
                    .toArray();
            checkArgument(numbers.length == 2 || numbers.length == 5, "Not a change of offset: %s", word);
            if (numbers.length == 2) {
                changes.add(change(origin(changes, changes.size()) + numbers[0], before, offsetAfter(numbers)));
                before = offsetAfter(numbers);
            } else {
                recurring.add(numbers);
            }
        }
        List<ZoneOffsetTransitionRule> yearly = IntStream.range(0, recurring.size())
                .mapToObj(i ->
                        ruleOf(recurring.get(i), offsetAfter(recurring.get(Math.floorMod(i - 1, recurring.size())))))
                .toList();
        return ZoneRules.of(first, first, List.of(), changes, yearly);
    }

    private static long origin(List<ZoneOffsetTransition> changes, int index) {
        return index < 2 ? 0 : changes.get(index - 2).toEpochSecond();
    }

    private static ZoneOffset offsetAfter(long[] numbers) {
        return ZoneOffset.ofTotalSeconds(Math.toIntExact(numbers[numbers.length - 1]));
    }

    /** How many of the last changes the rules give. */
    private static int countRegular(List<ZoneOffsetTransition> changes, List<ZoneOffsetTransitionRule> yearly) {
        int count = 0;
        while (!yearly.isEmpty()
                && count < changes.size()
                && changes.reversed()
                        .get(count)
                        .equals(yearly.reversed()
                                .get(count % yearly.size())
                                .createTransition(FIRST_REGULAR_YEAR + REGULAR_YEARS - 1 - count / yearly.size()))) {
            count++;
        }
        return count;
    }

    /** The rule that would give one change of each year: on a date, or on the first such weekday from a date on. */
    private static ZoneOffsetTransitionRule ruleOf(List<ZoneOffsetTransition> changes) {
        ZoneOffsetTransition earliest = changes.stream()
                .min(Comparator.comparing(change -> MonthDay.from(change.getDateTimeBefore())))
                .orElseThrow();
        LocalDateTime at = earliest.getDateTimeBefore();
        boolean onWeekday =
                changes.stream().allMatch(change -> change.getDateTimeBefore().getDayOfWeek() == at.getDayOfWeek());
        return ruleOf(
                new long[] {
                    at.getMonthValue(),
                    at.getDayOfMonth(),
                    onWeekday ? at.getDayOfWeek().getValue() : 0,
                    at.toLocalTime().toSecondOfDay(),
                    earliest.getOffsetAfter().getTotalSeconds()
                },
                earliest.getOffsetBefore());
    }

    private static ZoneOffsetTransitionRule ruleOf(long[] numbers, ZoneOffset before) {
        return ZoneOffsetTransitionRule.of(
                Month.of((int) numbers[0]),
                (int) numbers[1],
                numbers[2] == 0 ? null : DayOfWeek.of((int) numbers[2]),
                LocalTime.ofSecondOfDay(numbers[3]),
                false,
                TimeDefinition.WALL,
                before,
                before,
                offsetAfter(numbers));
    }

    private static String word(ZoneOffsetTransitionRule rule) {
        return IntStream.of(
                        rule.getMonth().getValue(),
                        rule.getDayOfMonthIndicator(),
                        rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue(),
                        rule.getLocalTime().toSecondOfDay(),
                        rule.getOffsetAfter().getTotalSeconds())
                .mapToObj(Integer::toString)
                .collect(Collectors.joining("/"));
    }
}
