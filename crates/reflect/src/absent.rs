//! More catalogs that `pg_dump` reads. Nearly all are of what no user can make here.
//!
//! Like `pg_proc`, they do not list what is built in.

use crate::Table;
use crate::pg_catalog::{empty, table};

/// A table's place in this list is its number, so new ones go last.
pub static TABLES: &[Table] = &[
    empty("pg_amop", "oid oid, amopfamily oid"),
    empty("pg_amproc", "oid oid, amprocfamily oid"),
    empty("pg_conversion", "oid oid, conname name, connamespace oid, conowner oid"),
    table("pg_db_role_setting", "setdatabase oid, setrole oid, setconfig text[]", crate::schemas::presets),
    table(
        "pg_default_acl",
        "oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype char, defaclacl text[]",
        crate::acl::defaults,
    ),
    empty(
        "pg_event_trigger",
        "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char, evttags text[]",
    ),
    empty(
        "pg_foreign_data_wrapper",
        "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[], fdwoptions text[]",
    ),
    empty(
        "pg_foreign_server",
        "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text, srvacl text[], srvoptions text[]",
    ),
    empty("pg_foreign_table", "ftrelid oid, ftserver oid, ftoptions text[]"),
    empty("pg_init_privs", "objoid oid, classoid oid, objsubid int4, privtype char, initprivs text[]"),
    table(
        "pg_language",
        "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid, laninline oid, \
         lanvalidator oid, lanacl text[]",
        crate::routines::languages,
    ),
    empty("pg_largeobject_metadata", "oid oid, lomowner oid, lomacl text[]"),
    empty(
        "pg_operator",
        "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid, oprright oid, oprcode oid",
    ),
    empty("pg_opfamily", "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid"),
    empty("pg_seclabels", "objoid oid, classoid oid, objsubid int4, provider text, label text"),
    empty("pg_shseclabel", "objoid oid, classoid oid, provider text, label text"),
    empty(
        "pg_subscription",
        "oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool, substream char, \
         subtwophasestate char, subdisableonerr bool, subpasswordrequired bool, subrunasowner bool, subconninfo text, \
         subslotname name, subsynccommit text, subpublications text[], suborigin text",
    ),
    empty("pg_transform", "oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid"),
    empty("pg_ts_config", "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid"),
    empty(
        "pg_ts_dict",
        "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid, dictinitoption text",
    ),
    empty(
        "pg_ts_parser",
        "oid oid, prsname name, prsnamespace oid, prsstart oid, prstoken oid, prsend oid, prsheadline oid, prslextype oid",
    ),
    empty("pg_ts_template", "oid oid, tmplname name, tmplnamespace oid, tmplinit oid, tmpllexize oid"),
    table(
        "pg_publication_tables",
        "pubname name, schemaname name, tablename name, attnames name[], rowfilter text",
        crate::publications::tables,
    ),
];
