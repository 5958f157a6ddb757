-- Kinds of object that a mirror never has. Tools ask for them, so their catalogs exist and are empty.
CREATE TABLE pg_catalog.pg_amop ();

CREATE TABLE pg_catalog.pg_amproc ();

CREATE TABLE pg_catalog.pg_conversion ();

CREATE TABLE pg_catalog.pg_db_role_setting ();

CREATE TABLE pg_catalog.pg_default_acl ();

CREATE TABLE pg_catalog.pg_event_trigger ();

CREATE TABLE pg_catalog.pg_foreign_data_wrapper ();

CREATE TABLE pg_catalog.pg_init_privs ();

CREATE TABLE pg_catalog.pg_largeobject_metadata ();

CREATE TABLE pg_catalog.pg_seclabels ();

CREATE TABLE pg_catalog.pg_shseclabel ();

CREATE TABLE pg_catalog.pg_subscription ();

CREATE TABLE pg_catalog.pg_transform ();

CREATE TABLE pg_catalog.pg_available_extension_versions ();

CREATE TABLE pg_catalog.pg_available_extensions ();

CREATE TABLE pg_catalog.pg_largeobject ();

CREATE TABLE pg_catalog.pg_locks ();

CREATE TABLE pg_catalog.pg_parameter_acl ();

CREATE TABLE pg_catalog.pg_prepared_xacts ();

CREATE TABLE pg_catalog.pg_publication_tables ();

CREATE TABLE pg_catalog.pg_replication_origin ();

CREATE TABLE pg_catalog.pg_replication_origin_status ();

CREATE TABLE pg_catalog.pg_replication_slots ();

CREATE TABLE pg_catalog.pg_rules ();

CREATE TABLE pg_catalog.pg_seclabel ();

CREATE TABLE pg_catalog.pg_shdepend ();

CREATE TABLE pg_catalog.pg_stat_replication ();

CREATE TABLE pg_catalog.pg_stat_replication_slots ();

CREATE TABLE pg_catalog.pg_stat_subscription ();

CREATE TABLE pg_catalog.pg_stat_user_functions ();

CREATE TABLE pg_catalog.pg_stat_wal_receiver ();

CREATE TABLE pg_catalog.pg_stats ();

CREATE TABLE pg_catalog.pg_stats_ext ();

CREATE TABLE pg_catalog.pg_subscription_rel ();

CREATE TABLE pg_catalog.pg_user_mapping ();

CREATE TABLE pg_catalog.pg_user_mappings ();

CREATE TABLE information_schema.check_constraints ();

CREATE TABLE information_schema.column_options ();

CREATE TABLE information_schema.domain_constraints ();

CREATE TABLE information_schema.foreign_data_wrapper_options ();

CREATE TABLE information_schema.foreign_data_wrappers ();

CREATE TABLE information_schema.foreign_server_options ();

CREATE TABLE information_schema.foreign_servers ();

CREATE TABLE information_schema.foreign_table_options ();

CREATE TABLE information_schema.foreign_tables ();

CREATE TABLE information_schema.sequences ();

CREATE TABLE information_schema.transforms ();

CREATE TABLE information_schema.triggered_update_columns ();

CREATE TABLE information_schema.triggers ();

CREATE TABLE information_schema.user_mapping_options ();

CREATE TABLE information_schema.user_mappings ();

-- The source's own objects of these kinds are not mirrored, and PostgreSQL's are not listed.
CREATE TABLE pg_catalog.pg_cast ();

CREATE TABLE pg_catalog.pg_aggregate ();

CREATE TABLE pg_catalog.pg_operator ();

CREATE TABLE pg_catalog.pg_opfamily ();

CREATE TABLE pg_catalog.pg_ts_config ();

CREATE TABLE pg_catalog.pg_ts_dict ();

CREATE TABLE pg_catalog.pg_ts_parser ();

CREATE TABLE pg_catalog.pg_ts_template ();

-- No object has privileges of PostgreSQL's kind, not even by default.
CREATE FUNCTION acldefault("char", oid) RETURNS text[] RETURN NULL;
