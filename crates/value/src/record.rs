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

    pub(crate) fn are_named(&self) -> bool {
        !self.0.1.is_empty()
    }

    /// The same names, with other types.
    pub fn retyped(&self, types: Vec<Type>) -> Fields {
        Fields(Arc::new((types, self.0.1.clone())))
    }

    /// For values that come from any of `all`. Their type cannot say which, so a name that differs becomes empty.
    pub(crate) fn shared_with<'a>(self, all: impl Iterator<Item = &'a Fields>) -> Fields {
        let (types, mut names) = Arc::unwrap_or_clone(self.0);
        for other in all {
            names
                .iter_mut()
                .zip(&other.0.1)
                .filter(|(own, name)| own != name)
                .for_each(|(own, _)| own.clear());
        }
        Fields(Arc::new((types, names)))
    }

    /// Those of `ROW(..)` are `f1`, `f2` and so on.
    pub fn names(&self) -> impl Iterator<Item = String> {
        (0..self.len()).map(|at| self.0.1.get(at).cloned().unwrap_or_else(|| format!("f{}", at + 1)))
    }
}

impl Type {
    /// See [`Fields::shared_with`].
    pub(crate) fn lacks_field_names(&self) -> bool {
        let Type::Record(fields) = self.element().unwrap_or(self) else { return false };
        fields.0.1.iter().any(String::is_empty) || fields.iter().any(Type::lacks_field_names)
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
