-- Kinds of object that a mirror never has. pg_dump asks for each, so their catalogs exist and are empty.
CREATE TABLE pg_catalog.pg_amop (oid oid, amopfamily oid);

CREATE TABLE pg_catalog.pg_amproc (oid oid, amprocfamily oid);

CREATE TABLE pg_catalog.pg_conversion (oid oid, conname name, connamespace oid, conowner oid);

CREATE TABLE pg_catalog.pg_db_role_setting (setdatabase oid, setrole oid, setconfig text[]);

CREATE TABLE pg_catalog.pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype "char", defaclacl text[]);

CREATE TABLE pg_catalog.pg_event_trigger (oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled "char", evttags text[]);

CREATE TABLE pg_catalog.pg_foreign_data_wrapper (
  oid oid,
  fdwname name,
  fdwowner oid,
  fdwhandler oid,
  fdwvalidator oid,
  fdwacl text[],
  fdwoptions text[]
);

CREATE TABLE pg_catalog.pg_init_privs (objoid oid, classoid oid, objsubid int4, privtype "char", initprivs text[]);

CREATE TABLE pg_catalog.pg_largeobject_metadata (oid oid, lomowner oid, lomacl text[]);

CREATE TABLE pg_catalog.pg_seclabels (objoid oid, classoid oid, objsubid int4, provider text, label text);

CREATE TABLE pg_catalog.pg_shseclabel (objoid oid, classoid oid, provider text, label text);

CREATE TABLE pg_catalog.pg_subscription (oid oid, subdbid oid, subname name, subowner oid);

CREATE TABLE pg_catalog.pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid);

-- The source's own objects of these kinds are not mirrored, and PostgreSQL's are not listed.
CREATE TABLE pg_catalog.pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext "char", castmethod "char");

CREATE TABLE pg_catalog.pg_operator (
  oid oid,
  oprname name,
  oprnamespace oid,
  oprowner oid,
  oprkind "char",
  oprleft oid,
  oprright oid,
  oprcode oid
);

CREATE TABLE pg_catalog.pg_opfamily (oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid);

CREATE TABLE pg_catalog.pg_ts_config (oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid);

CREATE TABLE pg_catalog.pg_ts_dict (oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text);

CREATE TABLE pg_catalog.pg_ts_parser (
  oid oid,
  prsname name,
  prsnamespace oid,
  prsstart oid,
  prstoken oid,
  prsend oid,
  prsheadline oid,
  prslextype oid
);

CREATE TABLE pg_catalog.pg_ts_template (oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid);

-- No object has privileges of PostgreSQL's kind, not even by default.
CREATE FUNCTION acldefault("char", oid) RETURNS text[] RETURN NULL;
