//! The queries of foreign keys. They see the latest rows, whatever the transaction's level and its role's privileges.

use lg_catalog::{Catalog, Table, type_sql};
use lg_query::{Effort, Namespace};
use lg_syntax::ast::Command;
use lg_types::{Error, HashSet, Key, Result};
use lg_value::{Coercion, Context, Type, Value, key, quote_identifier};

use super::link::are_encoded_alike;
use super::{Keys, Link};
use crate::driver::Executor;
use crate::program::Program;
use crate::run::{ALL, Arguments, Values};
use crate::session::Session;
use crate::system::Viewer;

/// A search names up to this many keys one by one. For more it lists each column's values, which may reach other rows too.
const FEW_KEYS: usize = 16;

/// The most keys in one search.
const MANY_KEYS: usize = 1 << 16;

#[derive(Default)]
struct Params {
    types: Vec<Type>,
    values: Values,
}

impl Params {
    fn add(&mut self, value: Value, ty: Type) -> String {
        self.types.push(ty);
        self.values.push(value);
        format!("${}", self.values.len())
    }
}

fn from(session: &Session, table: &Table, alias: &str) -> String {
    format!("FROM {} {alias}", session.catalog().qualified_sql(&table.name))
}

fn names(table: &Table, alias: &str, columns: &[usize]) -> Vec<String> {
    columns.iter().map(|&at| format!("{alias}.{}", quote_identifier(&table.columns[at].name))).collect()
}

impl Link {
    /// The columns of the child `c`, as they compare with the parent's.
    fn compared(&self) -> impl Iterator<Item = (String, Type)> {
        names(&self.child, "c", &self.key.columns).into_iter().zip(self.types()).map(
            |(name, (child, parent))| match are_encoded_alike(child, parent) {
                true => (name, child.unlimited()),
                false => (format!("{name}::{}", type_sql(&parent.unlimited())), parent.unlimited()),
            },
        )
    }

    /// A condition that the children of these parents pass, and perhaps others too.
    fn may_refer_to(&self, parents: &[&Values], params: &mut Params) -> String {
        let is_short = parents.len() == 1 || parents.len() <= FEW_KEYS && self.key.columns.len() > 1;
        let mut choices = vec![Vec::new(); if is_short { parents.len() } else { 1 }];
        for (place, ((column, ty), (_, theirs))) in self.compared().zip(self.types()).enumerate() {
            // No child has a value that its type cannot hold.
            let converted = |parent: &&Values| {
                parent[place]
                    .clone()
                    .cast(&theirs.unlimited(), &ty, Coercion::Assignment, &Context::default())
                    .unwrap_or_default()
            };
            if is_short {
                for (tests, parent) in choices.iter_mut().zip(parents) {
                    tests.push(match parent[place].is_null() {
                        true => format!("{column} IS NULL"),
                        false => format!("{column} = {}", params.add(converted(parent), ty.clone())),
                    });
                }
            } else if ty.element().is_some() || parents.iter().any(|parent| parent[place].is_null()) {
                choices[0].push("true".into());
            } else {
                let list = Value::Array(parents.iter().map(converted).collect());
                choices[0].push(format!("{column} = ANY({})", params.add(list, ty.array())));
            }
        }
        Vec::from_iter(choices.iter().map(|tests| tests.join(" AND "))).join(" OR ")
    }
}

impl Executor<'_> {
    /// Hands each row of a query on `child` to `wants_more`, until that says no.
    async fn query_latest(
        &mut self,
        child: &Table,
        text: &str,
        params: Params,
        mut wants_more: impl FnMut(Values) -> Result<bool> + Send,
    ) -> Result<()> {
        let Command::Data(data) = crate::syntax::parse(text)? else {
            return Err(Error::internal("not a query"));
        };
        let mut catalog = Catalog::clone(&self.session.catalog());
        if child.primary_key.is_none() {
            let mut with_row_ids = child.clone();
            with_row_ids.columns[child.key[0]].hidden = false;
            catalog.put(with_row_ids);
        }
        let program = {
            let namespace = Namespace { catalog: &catalog, system: &Viewer::of(self.session) };
            Program::new(namespace.statement(&data, &params.types, Effort::Full)?, &catalog, &[])?
        };
        let arguments = Arguments::new(params.values, self.session.context());
        let mut frame = self.nest().at_latest();
        let mut executor = frame.executor();
        let mut output = Box::pin(executor.run(&program, &arguments)).await?;
        let mut rows = Vec::from(output.rows);
        loop {
            for row in rows {
                if !wants_more(row)? {
                    return Ok(());
                }
            }
            lg_memory::check()?;
            let Some(stream) = &mut output.more else { return Ok(()) };
            let Some(next) = Box::pin(executor.next_rows(stream, ALL)).await? else { return Ok(()) };
            rows = next;
        }
    }

    /// As [`Executor::query_latest`], for these columns of any rows.
    pub(super) async fn scan_latest(
        &mut self,
        table: &Table,
        columns: &[usize],
        wants_more: impl FnMut(Values) -> Result<bool> + Send,
    ) -> Result<()> {
        let text =
            format!("SELECT {} {}", names(table, "c", columns).join(", "), from(self.session, table, "c"));
        self.query_latest(table, &text, Params::default(), wants_more).await
    }

    /// The keys of up to `most` rows that refer to one of `parents`, apart from those that are `known`.
    pub(super) async fn latest_children(
        &mut self,
        link: &Link,
        parents: &Keys,
        known: &HashSet<Key>,
        most: usize,
    ) -> Result<Vec<Key>> {
        let (child, width, mut found) = (&link.child, link.key.columns.len(), Vec::new());
        let columns = names(child, "c", &[&link.key.columns[..], &child.key].concat()).join(", ");
        for some in Vec::from_iter(parents.values().map(|noted| &noted.values)).chunks(MANY_KEYS) {
            let mut params = Params::default();
            let text = format!(
                "SELECT {columns} {} WHERE {}",
                from(self.session, child, "c"),
                link.may_refer_to(some, &mut params)
            );
            let keep = |row: Values| {
                let key = key::encode(&row[width..]);
                if parents.contains_key(&key::encode(&link.as_parent(&row[..width])?))
                    && !known.contains(&key)
                {
                    found.push(key);
                }
                Ok(found.len() < most)
            };
            self.query_latest(child, &text, params, keep).await?;
            if found.len() >= most {
                break;
            }
        }
        self.session.venue.heavy_if_rows(found.len()).await;
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    /// Fails if any row breaks the foreign key.
    pub async fn validate_foreign_key(&mut self, link: &Link) -> Result<()> {
        let Link { key, child, parent } = link;
        let columns = names(child, "c", &key.columns);
        let given = Vec::from_iter(columns.iter().map(|column| format!("{column} IS NOT NULL")));
        let pairs = link.compared().zip(names(parent, "p", &key.parent_columns)).zip(link.types());
        let equal = Vec::from_iter(pairs.map(|(((own, _), theirs), types)| match types {
            // Else a `char(n)` would match a `varchar` that has more spaces.
            (Type::Char(_) | Type::Padded, Type::Varchar(_)) => format!("{theirs} = {own}::text"),
            _ => format!("{theirs} = {own}"),
        }));
        let text = format!(
            "SELECT {} {} WHERE ({}) AND NOT EXISTS (SELECT {} WHERE {}) LIMIT 1",
            columns.join(", "),
            from(self.session, child, "c"),
            given.join(if key.rules.is_full { " OR " } else { " AND " }),
            from(self.session, parent, "p"),
            equal.join(" AND "),
        );
        let mut orphan = None;
        let keep = |row| Ok(orphan.replace(row).is_none());
        self.query_latest(child, &text, Params::default(), keep).await?;
        orphan.map_or(Ok(()), |values| Err(self.no_parent(link, &values)))
    }
}
