package io.tidewater.table.page;

import org.jspecify.annotations.Nullable;

/**
 * What the codes in some pages' column stand for.
 *
 * @param translation for each stored code, that of the table. It is absent if they are the same.
 */
public record Dictionary(StringTable table, int @Nullable [] translation) {}
