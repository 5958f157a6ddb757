package io.tidewater.dialect;

import static java.util.Map.entry;

import java.util.Map;

/** PostgreSQL's ids of the catalogs that tools name to tell kinds of object apart, often where the engine allows no subquery. */
public final class CatalogIds {
    public static final Map<String, Long> BY_NAME = Map.ofEntries(
            entry("pg_am", 2601L),
            entry("pg_amop", 2602L),
            entry("pg_amproc", 2603L),
            entry("pg_attrdef", 2604L),
            entry("pg_attribute", 1249L),
            entry("pg_cast", 2605L),
            entry("pg_class", 1259L),
            entry("pg_collation", 3456L),
            entry("pg_constraint", 2606L),
            entry("pg_conversion", 2607L),
            entry("pg_database", 1262L),
            entry("pg_default_acl", 826L),
            entry("pg_event_trigger", 3466L),
            entry("pg_extension", 3079L),
            entry("pg_foreign_data_wrapper", 2328L),
            entry("pg_foreign_server", 1417L),
            entry("pg_language", 2612L),
            entry("pg_namespace", 2615L),
            entry("pg_opclass", 2616L),
            entry("pg_operator", 2617L),
            entry("pg_opfamily", 2753L),
            entry("pg_policy", 3256L),
            entry("pg_proc", 1255L),
            entry("pg_publication", 6104L),
            entry("pg_publication_namespace", 6237L),
            entry("pg_publication_rel", 6106L),
            entry("pg_rewrite", 2618L),
            entry("pg_statistic_ext", 3381L),
            entry("pg_transform", 3576L),
            entry("pg_trigger", 2620L),
            entry("pg_ts_config", 3602L),
            entry("pg_ts_dict", 3600L),
            entry("pg_ts_parser", 3601L),
            entry("pg_ts_template", 3764L),
            entry("pg_type", 1247L));

    private CatalogIds() {}
}
