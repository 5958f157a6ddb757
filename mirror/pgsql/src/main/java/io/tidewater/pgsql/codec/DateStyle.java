package io.tidewater.pgsql.codec;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;

/** The setting of that name. The codecs print only ISO. */
public record DateStyle(String output, Order order) {
    public static final DateStyle USUAL = new DateStyle("ISO", Order.MDY);

    /** How a date such as {@code 04/03/2026} is read. */
    public enum Order {
        MDY,
        DMY,
        YMD
    }

    /**
     * What a value of the setting makes of this style. It may name only one of the two parts.
     *
     * @throws IllegalArgumentException for an unknown word
     */
    public DateStyle with(String value) {
        String newOutput = output;
        Order named = null;
        Order implied = order;
        for (String word : Splitter.on(',').trimResults().omitEmptyStrings().split(Ascii.toUpperCase(value))) {
            switch (word) {
                case "ISO", "SQL" -> newOutput = word;
                case "POSTGRES" -> newOutput = "Postgres";
                case "GERMAN" -> {
                    newOutput = "German";
                    implied = Order.DMY;
                }
                case "MDY", "US", "NONEURO", "NONEUROPEAN" -> named = Order.MDY;
                case "DMY", "EURO", "EUROPEAN" -> named = Order.DMY;
                case "YMD" -> named = Order.YMD;
                default -> throw new IllegalArgumentException("Unrecognized key word: \"" + word + "\".");
            }
        }
        return new DateStyle(newOutput, named == null ? implied : named);
    }

    @Override
    public String toString() {
        return output + ", " + order;
    }
}
