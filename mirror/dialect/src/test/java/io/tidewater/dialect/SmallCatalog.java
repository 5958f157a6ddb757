package io.tidewater.dialect;

import io.tidewater.dialect.type.SqlType;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Two tables, and a function of each kind that a server can define. */
final class SmallCatalog implements Catalog {
    static final int ID = 1;
    static final int OWNER = 2;
    static final int AMOUNT = 3;
    static final int AT = 4;
    static final int NOTE = 5;

    private static final List<Relation.Attribute> COLUMNS = List.of(
            new Relation.Attribute(ID, "id", SqlType.INT8),
            new Relation.Attribute(OWNER, "owner", SqlType.INT4),
            new Relation.Attribute(AMOUNT, "amount", SqlType.numeric(12, 2)),
            new Relation.Attribute(AT, "at", SqlType.TIMESTAMPTZ),
            new Relation.Attribute(NOTE, "note", SqlType.TEXT));

    static Translation translate(String sql) {
        return Translator.translate(sql, List.of(), ZoneOffset.UTC, new SmallCatalog());
    }

    @Override
    public Optional<Relation> relation(String schema, String name) {
        return Set.of("a", "b", "generated").contains(name)
                ? Optional.of(new Relation.Table("public", name, COLUMNS, List.of(ID)))
                : Optional.empty();
    }

    @Override
    public List<Relation.Computed> computedColumns(Relation.Table table) {
        return table.name().equals("generated")
                ? List.of(new Relation.Computed(
                        NOTE + 1, "next", SqlType.INT8, "id + 1", List.of(), true, Relation.Computed.Standing.SOUND))
                : List.of();
    }

    @Override
    public boolean appliesFilters(Relation.Table table) {
        return true;
    }

    @Override
    public List<CatalogFunction> functions(String name) {
        return switch (name) {
            case "setting" -> List.of(new CatalogFunction.Hosted(List.of(SqlType.TEXT), SqlType.TEXT));
            case "twice" -> List.of(new CatalogFunction.Inline(List.of(SqlType.INT4), SqlType.INT8, "$1 * 2"));
            default -> List.of();
        };
    }
}
