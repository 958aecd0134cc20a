//! The task that reads a share of a table, and sorts what an index build or a large change makes of its rows.

use std::collections::BTreeSet;
use std::sync::Arc;

use lg_query::plan::BoundIndex;
use lg_rows::{RowNumber, Sorted, Stack, Storage, Target, Task, Unsorted};
use lg_types::{Key, Result};
use lg_value::{Change, Layout, Row, Value, Write};
use serde::{Deserialize, Serialize};

use super::index::entry_change;

/// What becomes of every row.
#[derive(Clone, Serialize, Deserialize)]
pub enum Fate {
    /// It is new to an index.
    Added,
    Deleted,
    /// Under the same key.
    Updated(Change),
}

/// What one load takes.
#[derive(Clone, Serialize, Deserialize)]
pub enum Product {
    Rows,
    FreedEntries(Arc<BoundIndex>),
    FilledEntries(Arc<BoundIndex>),
}

#[derive(Serialize, Deserialize)]
pub struct Rework {
    pub stacks: Vec<Stack>,
    pub layout: Arc<Layout>,
    pub fate: Fate,
    pub products: Vec<(Product, Target)>,
}

impl Task for Rework {
    const METHOD: u16 = 0x720;
    /// The runs of each product, and how many rows it has read.
    type Output = (Vec<Vec<Sorted>>, u64);

    async fn run(self, storage: &Arc<Storage>) -> Result<Self::Output> {
        let (layout, columns) = (&*self.layout, self.columns_read());
        let (mut unsorted, mut runs): (Vec<Unsorted>, Vec<Vec<_>>) =
            self.products.iter().map(|_| Default::default()).unzip();
        let (mut values, mut rows) = (vec![Value::Null; layout.columns.len()], 0);
        for stack in &self.stacks {
            for batch in stack.batches(storage, layout, &columns).await? {
                let reader = |(&at, array): (&usize, _)| {
                    lg_columns::Reader::new(&layout.columns[at].ty, Arc::as_ref(array))
                };
                let readers = columns.iter().zip(&batch.columns).map(reader).collect::<Result<Vec<_>>>()?;
                for row in 0..batch.len() {
                    for (&at, reader) in columns.iter().zip(&readers) {
                        values[at] = reader.value(row)?;
                    }
                    self.produce(Key::from(batch.keys.value(row)), &values, &mut unsorted)?;
                    // After each row, since an update may make them any larger.
                    while let Some(nth) = unsorted.iter().position(|own| own.is_full(storage)) {
                        let full = std::mem::take(&mut unsorted[nth]);
                        runs[nth].push(full.write(storage, &self.products[nth].1).await?);
                    }
                }
                rows += batch.len() as u64;
                tokio::task::yield_now().await;
            }
        }
        for ((rest, runs), (_, target)) in unsorted.into_iter().zip(&mut runs).zip(&self.products) {
            runs.push(rest.write(storage, target).await?);
        }
        Ok((runs, rows))
    }
}

impl Rework {
    fn columns_read(&self) -> Vec<usize> {
        if let Fate::Updated(_) = self.fate {
            return (0..self.layout.columns.len()).collect();
        }
        let columns = self.products.iter().flat_map(|(product, _)| match product {
            Product::Rows => &[][..],
            Product::FreedEntries(index) | Product::FilledEntries(index) => &index.columns_read,
        });
        BTreeSet::from_iter(columns.copied()).into_iter().collect()
    }

    fn produce(&self, key: Key, values: &[Value], all: &mut [Unsorted]) -> Result<()> {
        let updated = match &self.fate {
            Fate::Updated(change)
                if let Write::Put(row) = change.run(&self.layout, Some(&Row::encode(values)))?.write =>
            {
                Some(row)
            }
            _ => None,
        };
        let has_entries = self.products.len() > 1;
        let decoded =
            updated.as_ref().filter(|_| has_entries).map(|row| self.layout.decode(row)).transpose()?;
        let (old, new) = match self.fate {
            Fate::Added => (None, Some(values)),
            Fate::Deleted | Fate::Updated(_) => (Some(values), decoded.as_deref()),
        };
        let change = |index| entry_change(index, old.map(|row| (&key, row)), new.map(|row| (&key, row)));
        for ((product, _), unsorted) in self.products.iter().zip(all) {
            match product {
                Product::Rows => unsorted.push(key.clone(), updated.as_ref(), RowNumber::NONE),
                Product::FreedEntries(index) => {
                    if let Some(key) = change(index)?.freed {
                        unsorted.push(key, None, RowNumber::NONE);
                    }
                }
                Product::FilledEntries(index) => {
                    if let Some((key, entry)) = change(index)?.filled {
                        unsorted.push(key, Some(&entry), RowNumber::NONE);
                    }
                }
            }
        }
        Ok(())
    }
}
