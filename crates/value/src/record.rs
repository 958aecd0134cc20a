//! The fields of a row that is one value.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Type;

/// Their types, and then their names if they have any.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fields(Arc<(Vec<Type>, Vec<String>)>);

impl Fields {
    pub fn named(fields: impl IntoIterator<Item = (String, Type)>) -> Fields {
        Fields(Arc::new(fields.into_iter().map(|(name, ty)| (ty, name)).unzip()))
    }

    /// The same names, with other types.
    pub fn retyped(&self, types: Vec<Type>) -> Fields {
        Fields(Arc::new((types, self.0.1.clone())))
    }

    /// Those of `ROW(..)` are `f1`, `f2` and so on.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..self.len()).map(|at| self.0.1.get(at).cloned().unwrap_or_else(|| format!("f{}", at + 1)))
    }
}

impl std::ops::Deref for Fields {
    type Target = [Type];

    fn deref(&self) -> &[Type] {
        &self.0.0
    }
}

impl FromIterator<Type> for Fields {
    fn from_iter<I: IntoIterator<Item = Type>>(types: I) -> Fields {
        Fields(Arc::new((types.into_iter().collect(), Vec::new())))
    }
}

impl<const N: usize> From<[Type; N]> for Fields {
    fn from(types: [Type; N]) -> Fields {
        types.into_iter().collect()
    }
}

impl<'a> IntoIterator for &'a Fields {
    type Item = &'a Type;
    type IntoIter = std::slice::Iter<'a, Type>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}
