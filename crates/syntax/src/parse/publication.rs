//! `CREATE PUBLICATION` and `ALTER PUBLICATION`.

use lg_types::Result;

use super::Parser;
use crate::ast::{CreatePublication, Define, Name, ObjectKind, PublicationChange, TypeChange};

impl Parser<'_> {
    pub(super) fn create_publication(&mut self) -> Result<Define> {
        let name = self.name()?;
        let tables = match self.eat("for all tables") {
            true => None,
            false => Some(self.after("for", Self::published_tables)?.unwrap_or_default()),
        };
        let options = self.after("with", Self::storage_options)?.unwrap_or_default();
        Ok(Define::CreatePublication(CreatePublication { name, tables, options }))
    }

    pub(super) fn alter_publication(&mut self) -> Result<Define> {
        let (kind, name) = (ObjectKind::Publication, Name::new(self.name()?));
        let change = match self.expect_any(&["rename to", "owner to", "add", "set", "drop"])? {
            "rename to" => {
                return Ok(Define::AlterType { kind, name, change: TypeChange::Rename(self.name()?) });
            }
            "owner to" => {
                return Ok(Define::AlterType { kind, name, change: TypeChange::SetOwner(self.owner()?) });
            }
            "add" => PublicationChange::AddTables(self.published_tables()?),
            "drop" => PublicationChange::DropTables(self.published_tables()?),
            _ if self.sees("(") => PublicationChange::SetOptions(self.storage_options()?),
            _ => PublicationChange::SetTables(self.published_tables()?),
        };
        Ok(Define::AlterPublication { name, change })
    }

    fn published_tables(&mut self) -> Result<Vec<Name>> {
        let mut is_first = true;
        self.list(|parser| {
            parser.refuse("tables in schema", "publishing a schema's tables")?;
            if !parser.eat("table") && is_first {
                return Err(parser.unexpected());
            }
            is_first = false;
            let table = parser.relation()?;
            parser.refuse("(", "a publication's list of columns")?;
            parser.refuse("where", "a publication's row filter").map(|()| table)
        })
    }
}
