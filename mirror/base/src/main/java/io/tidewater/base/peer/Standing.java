package io.tidewater.base.peer;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;

/**
 * What a query node says of itself.
 *
 * @param serving whether it follows the mirror and takes work
 * @param share how many of its tenants it has taken over, out of {@link #WHOLE_SHARE}
 * @param waiting how many queries wait for a place there
 */
@JsonIgnoreProperties("duty") // Release 0.5 sends it.
public record Standing(boolean serving, int share, int waiting) {
    public static final int WHOLE_SHARE = 1024;
    public static final Standing ABSENT = new Standing(false, 0, 0);
    public static final Standing WHOLE = new Standing(true, WHOLE_SHARE, 0);

    public Standing {
        checkArgument(share >= 0 && share <= WHOLE_SHARE, "A share of %s", share);
    }
}
