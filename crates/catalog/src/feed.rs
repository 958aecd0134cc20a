//! What a table that keeps its changes remembers, so that each can be shown as the table was then.

use std::time::Duration;

use lg_types::{TableId, Timestamp};
use lg_value::Type;
use serde::{Deserialize, Serialize};

use crate::{Catalog, Column, Table};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Feed {
    /// The option `keep_changes`.
    pub retention: Duration,
    /// The layout version since which the table has had its present shape.
    pub since: u32,
    /// Oldest first, each with about the time at which it ended.
    pub past: Vec<(Shape, Timestamp)>,
    /// The option is not set, and only publications want the changes.
    #[serde(default, skip_serializing_if = "crate::is_default")]
    pub is_implied: bool,
}

/// All that a feed's reader can notice of a table's definition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    /// As [`Feed::since`].
    pub since: u32,
    pub storage: TableId,
    pub schema: String,
    pub name: String,
    /// Each [`Column::in_shape`]. A row id is not hidden while it is the key.
    pub columns: Vec<Column>,
    pub key: Vec<usize>,
}

/// Whether keys that are equal, as 1.5 and 1.50 are, also have the same text.
pub fn has_one_spelling(columns: &[Column], key: &[usize]) -> bool {
    fn is_plain(ty: &Type) -> bool {
        use Type::{Array, Float4, Float8, Interval, Jsonb, Numeric, Padded};
        match ty {
            Array(element) => is_plain(element),
            _ => !matches!(ty, Float4 | Float8 | Interval | Jsonb | Numeric(None) | Padded),
        }
    }
    key.iter().all(|&at| is_plain(&columns[at].ty))
}

impl Column {
    /// With only what a reader can notice. Shapes that 0.6.0 saved lack the precision, and whether it is generated.
    pub fn in_shape(&self) -> Column {
        // Every field is named, so that whoever adds one must say whether readers need it.
        Column {
            name: self.name.clone(),
            ty: self.ty.clone(),
            time_precision: self.time_precision,
            generated: self.generated.as_ref().map(|_| Default::default()),
            missing: self.missing.clone(),
            hidden: self.hidden,
            not_null: false,
            not_null_name: None,
            collation: None,
            default: None,
            identity: None,
            domain: None,
        }
    }
}

impl Table {
    /// Whether it keeps its changes for feeds, and not only for publications.
    pub fn has_feeds(&self) -> bool {
        self.feed.as_ref().is_some_and(|feed| !feed.is_implied)
    }

    pub fn shape(&self, catalog: &Catalog) -> Shape {
        let shown = |(position, column): (usize, &Column)| Column {
            hidden: column.hidden && !self.key.contains(&position),
            ..column.in_shape()
        };
        Shape {
            since: self.feed.as_ref().map_or(0, |feed| feed.since),
            storage: self.id,
            schema: catalog.schema_name(self.name.schema).into(),
            name: self.name.to_string(),
            columns: self.columns.iter().enumerate().map(shown).collect(),
            key: self.key.clone(),
        }
    }

    /// Those whose changes may still be kept, oldest first.
    pub fn shapes(&self, catalog: &Catalog) -> impl Iterator<Item = Shape> {
        self.feed
            .iter()
            .flat_map(|feed| feed.past.iter().map(|(shape, _)| shape.clone()).chain([self.shape(catalog)]))
    }

    /// Those of `WITH (..)` that are set, with their values.
    pub fn options(&self) -> impl Iterator<Item = (&str, String)> {
        let kept = self
            .feed
            .as_ref()
            .filter(|feed| !feed.is_implied)
            .map(|feed| ("keep_changes", format!("{}s", feed.retention.as_secs())));
        self.require_lease.then(|| ("require_lease", "true".into())).into_iter().chain(kept)
    }
}
