//! Keeps a view from being saved during an upgrade if it reads a system table that the last release lacks, or has otherwise.

use lg_query::{System, SystemTable};
use lg_types::Result;

use super::Vocabulary;

pub fn check_table(schema: &str, name: &str) -> Result<()> {
    let table = Vocabulary.table(Some(schema), name);
    table.map_or(Ok(()), |table| lg_value::check_released("table", &spelt(&table)))
}

fn spelt(SystemTable { schema, name, columns, .. }: &SystemTable) -> String {
    let columns = Vec::from_iter(columns.iter().map(|(name, ty)| format!("{name} {ty}")));
    format!("{schema}.{name}: {}", columns.join(", "))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn present() -> BTreeSet<String> {
        let functions = lg_value::Function::signatures().chain(lg_reflect::function_names());
        let functions = functions.chain(crate::call::function_names()).map(|own| format!("function {own}"));
        let settings = crate::settings::names().map(|own| format!("setting {own}"));
        let tables = crate::system::TABLES.iter().map(|own| (own.0, own.1));
        let tables = tables.chain(lg_reflect::tables().map(|own| (own.schema, own.name)));
        let tables = tables.filter_map(|(schema, name)| Vocabulary.table(Some(schema), name));
        functions.chain(settings).chain(tables.map(|own| format!("table {}", spelt(&own)))).collect()
    }

    #[test]
    fn every_name_of_the_last_release_remains() {
        let name = |line: &str| line.split([':', '(']).next().unwrap_or_default().to_owned();
        let present = BTreeSet::from_iter(present().iter().map(|line| name(line)));
        let gone = lg_types::release::names::released().filter(|line| !present.contains(&name(line)));
        assert_eq!(Vec::from_iter(gone), [""; 0]);
    }

    #[test]
    #[ignore = "rewrites the list, once for each release"]
    fn list_names() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../types/src/release/names.txt");
        std::fs::write(path, String::from_iter(present().into_iter().map(|line| line + "\n"))).unwrap();
    }
}
