//! An index as statements use it, with its expressions bound (docs/formats/catalog.md has its entries).
//!
//! An index is a table of its own, written in the same transaction as the rows. An entry is the indexed
//! values, a tie-breaker, the row's key and the included values. Where the indexed values must be unique the tie-breaker
//! is NULL, so two rows that would clash need the same lease. Elsewhere the row's key takes its place.

use std::borrow::Cow;

use lg_catalog::{Index, Table};
use lg_types::{Error, Key, Result, TableId};
use lg_value::key::{self, Order};
use lg_value::{Context, Expr, Inputs, Row, Type, Value, ValueRef};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::implication::Facts;
use super::test::is_same;
use super::{Ids, SortKey, expr};

/// Its expressions are over the positions of the table's row.
#[derive(Debug, Serialize, Deserialize)]
pub struct BoundIndex {
    pub name: String,
    pub id: TableId,
    pub keys: Vec<SortKey>,
    pub predicate: Option<Expr>,
    pub is_unique: bool,
    /// As [`Index::columns_read`].
    pub columns_read: Vec<usize>,
    /// Its entries may not be those that it would compute now. 0.4.0 allowed some such indexes.
    #[serde(skip)]
    pub is_mutable: bool,
    nulls_clash: bool,
    included: Vec<usize>,
    /// The columns of the row that an entry tells, by their positions.
    told: Vec<(usize, Told)>,
    width: usize,
}

#[derive(Debug, Serialize, Deserialize)]
enum Told {
    /// At this place in the entry.
    Stored(usize),
    /// At this place in the row's key, which may have only an equal value: 1.5 for 1.50.
    InKey { place: usize, is_exact: bool },
    /// By the predicate.
    Fixed(Value),
}

/// Equal values of this type cannot be told apart.
pub fn has_one_form(ty: &Type) -> bool {
    use Type::*;
    ty.is_integer()
        || matches!(
            ty,
            Bool | Text | Varchar(_) | Bytea | Date | Time | Timestamp | TimestampTz | Uuid | Enum(_)
        )
}

impl SortKey {
    pub fn order(&self) -> Order {
        Order { descending: self.descending, nulls_first: self.nulls_first }
    }
}

impl BoundIndex {
    /// `values` has an expression for each of the index's keys.
    pub fn new(table: &Table, index: &Index, values: Vec<Expr>, predicate: Option<Expr>) -> BoundIndex {
        let stored = index.keys.iter().enumerate().filter_map(|(place, key)| Some((key.column()?, place)));
        let stored = stored.chain(index.included.iter().copied().zip(index.keys.len() + 2..));
        let mut told = Vec::from_iter(stored.map(|(column, place)| (column, Told::Stored(place))));
        told.extend(table.key.iter().enumerate().map(|(place, &column)| {
            (column, Told::InKey { place, is_exact: has_one_form(&table.columns[column].ty) })
        }));
        if let Some(predicate) = &predicate {
            let facts = Facts { conditions: &predicate.conjuncts(), own: &expr::ids([predicate]) };
            told.extend(facts.own.iter().filter_map(|&column| {
                let ty = &table.columns[column].ty;
                let value = facts.constant(&Expr::column(column, ty.clone()))?;
                (value.is_null() || has_one_form(ty)).then_some((column, Told::Fixed(value)))
            }));
        }
        let key = |(expr, key): (Expr, &lg_catalog::IndexKey)| SortKey {
            expr,
            descending: key.order.descending,
            nulls_first: key.order.nulls_first,
        };
        BoundIndex {
            name: index.name.clone(),
            id: index.id,
            keys: values.into_iter().zip(&index.keys).map(key).collect(),
            predicate,
            is_unique: index.is_unique(),
            columns_read: Vec::from_iter(index.columns_read()),
            is_mutable: false,
            nulls_clash: index.nulls_clash,
            included: index.included.clone(),
            told,
            width: table.columns.len(),
        }
    }

    pub fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.keys.iter().map(|key| &key.expr).chain(&self.predicate)
    }

    /// Whether `ON CONFLICT (values) WHERE condition` means this index.
    pub fn is_inferred_from(&self, values: &[Expr], condition: Option<&Expr>) -> bool {
        let facts = Facts {
            conditions: &condition.map(Expr::conjuncts).unwrap_or_default(),
            own: &Ids::from_iter(0..self.width),
        };
        self.keys.iter().all(|key| values.iter().any(|value| is_same(value, &key.expr)))
            && values.iter().all(|value| self.keys.iter().any(|key| is_same(value, &key.expr)))
            && self.predicate.iter().all(|own| facts.prove(own).is_some_and(|provisos| provisos.is_empty()))
    }

    /// The key that any row with these indexed values would need, if only one may have them.
    pub fn unique_key(&self, row: &[Value]) -> Result<Option<Key>> {
        let values = self.values(row)?.filter(|values| self.must_be_unique(values));
        Ok(values.map(|values| self.key(&values, &Value::Null)))
    }

    /// `None` if it does not list this row.
    pub fn entry(&self, row: &[Value], row_key: &Key) -> Result<Option<(Key, Row)>> {
        let Some(values) = self.values(row)? else { return Ok(None) };
        let (row_key, null) = (&Value::Bytes(row_key.to_vec()), &Value::Null);
        let pointer: &[&Value] = match self.must_be_unique(&values) {
            true => &[null, row_key],
            false if self.included.is_empty() => &[row_key],
            false => &[row_key, null],
        };
        let included = self.included.iter().map(|&column| &row[column]);
        let entry =
            Row::encode(values.iter().map(Cow::as_ref).chain(pointer.iter().copied()).chain(included));
        Ok(Some((self.key(&values, pointer[0]), entry)))
    }

    fn values<'a>(&self, row: &'a [Value]) -> Result<Option<SmallVec<[Cow<'a, Value>; 4]>>> {
        let env = &Inputs { row, params: &[], context: &Context::default() };
        let value = |key: &SortKey| match expr::as_column(&key.expr) {
            Some(column) => Ok(Cow::Borrowed(&row[column])),
            None => key.expr.eval(env).map(Cow::Owned),
        };
        let is_listed = self.predicate.as_ref().map_or(Ok(true), |predicate| predicate.is_true(env))?;
        is_listed.then(|| self.keys.iter().map(value).collect()).transpose()
    }

    fn must_be_unique(&self, values: &[Cow<Value>]) -> bool {
        self.is_unique && (self.nulls_clash || !values.iter().any(|value| value.is_null()))
    }

    fn key(&self, values: &[Cow<Value>], tie_breaker: &Value) -> Key {
        let indexed = values.iter().map(Cow::as_ref).zip(self.keys.iter().map(SortKey::order));
        key::encode_ordered(indexed.chain([(tie_breaker, Order::default())]))
    }

    /// The key of the row that an entry points to.
    pub fn row_key(&self, entry: &Row) -> Result<Key> {
        row_key(self.keys.len(), entry)
    }

    /// Whether an entry has this column's value, or at least an equal one.
    pub fn tells(&self, column: usize) -> bool {
        self.told.iter().any(|(own, _)| *own == column)
    }

    /// Whether it has the very value, so that the row need not be read for it.
    pub fn covers(&self, column: usize) -> bool {
        self.told
            .iter()
            .any(|(own, told)| *own == column && !matches!(told, Told::InKey { is_exact: false, .. }))
    }

    /// An entry's row, with NULL in each column that it does not tell.
    pub fn sketch(&self, entry: &Row) -> Result<(Key, Row)> {
        let (row_key, stored) = (self.row_key(entry)?, entry.decode()?);
        let (in_key, mut row) = (key::decode(&row_key)?, vec![&Value::Null; self.width]);
        // What is stored comes first, and counts.
        for (column, told) in self.told.iter().rev() {
            let value = match told {
                Told::Stored(place) => stored.get(*place),
                Told::InKey { place, .. } => in_key.get(*place),
                Told::Fixed(value) => Some(value),
            };
            row[*column] = value.ok_or_else(|| Error::internal("an index entry is too short"))?;
        }
        Ok((row_key, Row::encode(row)))
    }
}

/// As [`BoundIndex::row_key`], for an index of so many `keys`.
pub fn row_key(keys: usize, entry: &Row) -> Result<Key> {
    for field in entry.fields()?.skip(keys).take(2) {
        if let ValueRef::Bytes(key) = field?.value()? {
            return Ok(key.into());
        }
    }
    Err(Error::internal("an index entry names no row"))
}
