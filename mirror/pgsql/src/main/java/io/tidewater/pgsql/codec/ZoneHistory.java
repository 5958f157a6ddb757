package io.tidewater.pgsql.codec;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tidewater.pgsql.PgException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Set;

/**
 * The time zone database merges zones that have agreed since 1970. The JDK follows it, while a PostgreSQL may be built
 * on their separate histories, so their early offsets are not known.
 */
public final class ZoneHistory {
    private static final Set<String> MERGED =
            Set.copyOf(Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList("""
            Africa/Accra Africa/Addis_Ababa Africa/Asmara Africa/Asmera Africa/Bamako Africa/Bangui Africa/Banjul
            Africa/Blantyre Africa/Brazzaville Africa/Bujumbura Africa/Conakry Africa/Dakar Africa/Dar_es_Salaam
            Africa/Djibouti Africa/Douala Africa/Freetown Africa/Gaborone Africa/Harare Africa/Kampala Africa/Kigali
            Africa/Kinshasa Africa/Libreville Africa/Lome Africa/Luanda Africa/Lubumbashi Africa/Lusaka
            Africa/Malabo Africa/Maseru Africa/Mbabane Africa/Mogadishu Africa/Niamey Africa/Nouakchott
            Africa/Ouagadougou Africa/Porto-Novo Africa/Timbuktu America/Anguilla America/Antigua America/Aruba
            America/Atikokan America/Blanc-Sablon America/Cayman America/Coral_Harbour America/Creston
            America/Curacao America/Dominica America/Grenada America/Guadeloupe America/Montserrat America/Nassau
            America/Port_of_Spain America/St_Kitts America/St_Lucia America/St_Thomas America/St_Vincent
            America/Tortola America/Virgin Antarctica/DumontDUrville Antarctica/McMurdo Antarctica/South_Pole
            Antarctica/Syowa Arctic/Longyearbyen Asia/Aden Asia/Bahrain Asia/Brunei Asia/Kuala_Lumpur Asia/Kuwait
            Asia/Muscat Asia/Phnom_Penh Asia/Vientiane Atlantic/Jan_Mayen Atlantic/Reykjavik Atlantic/St_Helena CET
            CST6CDT EET EST5EDT Europe/Amsterdam Europe/Copenhagen Europe/Guernsey Europe/Isle_of_Man Europe/Jersey
            Europe/Ljubljana Europe/Luxembourg Europe/Monaco Europe/Oslo Europe/Sarajevo Europe/Skopje
            Europe/Stockholm Europe/Vaduz Europe/Zagreb Iceland Indian/Antananarivo Indian/Christmas Indian/Cocos
            Indian/Comoro Indian/Kerguelen Indian/Mahe Indian/Mayotte Indian/Reunion MET MST7MDT PST8PDT
            Pacific/Chuuk Pacific/Funafuti Pacific/Majuro Pacific/Midway Pacific/Pohnpei Pacific/Ponape
            Pacific/Saipan Pacific/Truk Pacific/Wake Pacific/Wallis Pacific/Yap WET"""));

    /** These two were merged although they differ until 1996. */
    private static final Set<String> MERGED_LATE = Set.of("EET", "WET");

    private static final long START_OF_1997 = LocalDate.of(1997, 1, 1).toEpochDay() * 86_400;

    private ZoneHistory() {}

    /** Whether its offset is known at every time. */
    public static boolean isKnown(ZoneId zone) {
        return !MERGED.contains(zone.getId()) && !MERGED_LATE.contains(zone.getId());
    }

    /** The zone's rules, if they can be trusted so many seconds after 1970 began. */
    static ZoneRules rulesAt(long seconds, ZoneId zone) {
        if (seconds < 0 && MERGED.contains(zone.getId())) {
            throw PgException.unsupported("a time before 1970 in the zone " + zone);
        }
        if (seconds < START_OF_1997 && MERGED_LATE.contains(zone.getId())) {
            throw PgException.unsupported("a time before 1997 in the zone " + zone);
        }
        return zone.getRules();
    }
}
