//! The rights that `accept-loss` takes from a spare copy's entries, as statements that give them back.

use lg_catalog::{Access, Catalog, Entry, FullName, Role};
use lg_value::{quote_identifier as quoted, quote_literal};

use crate::Script;
use crate::schemas::{default_privileges, in_database};
use crate::script::{column_grants, grants};

/// A file for `psql`, with a statement on each line. It holds password verifiers.
pub fn rights_script(catalog: &Catalog, entries: &[&Entry]) -> String {
    let (catalog, mut entries) = (&catalog.lasting(), entries.to_vec());
    // A table's new owner gets its sequences too.
    entries.sort_by_key(|entry| (entry.role().is_none(), entry.sequence().is_some()));
    let statements = entries.into_iter().flat_map(|entry| rights_of(catalog, entry));
    [Script::SETTINGS.to_owned()].into_iter().chain(statements).map(|own| on_one_line(&own) + ";\n").collect()
}

/// An operator deletes lines, so a line break in a name could turn the rest of that name into SQL.
fn on_one_line(mut sql: &str) -> String {
    let mut line = String::new();
    while let Some(open) = sql.find(['"', '\'']) {
        let quote = sql.as_bytes()[open];
        let mut is_inside = false;
        let mut ends = |byte| {
            is_inside ^= byte == quote;
            !is_inside && byte != quote
        };
        let length = sql.bytes().skip(open).take_while(|&byte| !ends(byte)).count();
        let (before, text) = (&sql[..open], &sql[open..open + length]);
        let escaped = |text: &str, digits| {
            text.replace('\n', &format!("\\{digits}A")).replace('\r', &format!("\\{digits}D"))
        };
        line += &match (text.contains(['\n', '\r']), before.ends_with('E')) {
            (false, _) => format!("{before}{text}"),
            (true, true) => format!("{before}{}", escaped(text, "u000")),
            (true, false) => format!("{before}U&{}", escaped(&text.replace('\\', "\\\\"), "000")),
        };
        sql = &sql[open + length..];
    }
    line + sql
}

fn rights_of(catalog: &Catalog, entry: &Entry) -> Vec<String> {
    let relation = |kind, name: &FullName, access| {
        let (of_columns, name) = (column_grants(catalog, name, access), catalog.relation_sql(name));
        [owner_and_grants(&format!("{kind} {name}"), &name, access), of_columns].concat()
    };
    match entry {
        Entry::Role(role) => powers(role),
        Entry::Table(own) if own.materialized.is_some() => {
            relation("MATERIALIZED VIEW", &own.name, &own.access)
        }
        Entry::Table(own) => relation("TABLE", &own.name, &own.access),
        Entry::View(own) => relation("VIEW", &own.name, &own.access),
        Entry::Sequence(own) => relation("SEQUENCE", &own.name, &own.access),
        Entry::UserType(own) => {
            vec![owner(&format!("TYPE {}", catalog.relation_sql(&own.name)), &own.access)]
        }
        Entry::Routine(own) => {
            let object = crate::routines::object(catalog, own);
            owner_and_grants(&object, &object, &own.access)
        }
        Entry::Extension(_) => Vec::new(),
        Entry::Publication(own) => in_database(catalog, own.database, vec![crate::publications::owner(own)]),
        Entry::Schema(own) => {
            let object = format!("SCHEMA {}", quoted(&own.name));
            let mut all = owner_and_grants(&object, &object, &own.access);
            all.extend(default_privileges(&format!(" IN {object}"), &own.defaults));
            all.into_iter().flat_map(|one| in_database(catalog, own.database, vec![one])).collect()
        }
        Entry::Database(own) => {
            let (object, defaults) =
                (format!("DATABASE {}", quoted(&own.name)), default_privileges("", &own.defaults));
            let mut all = owner_and_grants(&object, &object, &own.access);
            all.extend(defaults.flat_map(|one| in_database(catalog, own.oid, vec![one])));
            all
        }
    }
}

/// What [`Role::without_powers`] takes.
fn powers(role: &Role) -> Vec<String> {
    let Role { name, superuser, creates_databases, replicates, verifier, member_of, .. } = role;
    let options = [
        superuser.then(|| "SUPERUSER".to_owned()),
        creates_databases.then(|| "CREATEDB".to_owned()),
        replicates.then(|| "REPLICATION".to_owned()),
        verifier.as_deref().map(|verifier| format!("PASSWORD {}", quote_literal(verifier))),
    ];
    let name = quoted(name);
    let options = options.into_iter().flatten().map(|option| format!("ALTER ROLE {name} {option}"));
    options.chain(member_of.iter().map(|group| format!("GRANT {} TO {name}", quoted(group)))).collect()
}

fn owner(object: &str, access: &Access) -> String {
    format!("ALTER {object} OWNER TO {}", quoted(&access.owner))
}

/// `ALTER` and `GRANT` may name one object differently.
pub fn owner_and_grants(altered: &str, granted: &str, access: &Access) -> Vec<String> {
    [owner(altered, access)].into_iter().chain(grants(granted, access)).collect()
}
