//! Statements that define publications. They are renamed, given away and dropped as other objects are.

use super::{Name, StorageOption};

#[derive(Clone, Debug, PartialEq)]
pub struct CreatePublication {
    pub name: String,
    /// `None` is `FOR ALL TABLES`.
    pub tables: Option<Vec<Name>>,
    pub options: Vec<StorageOption>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum PublicationChange {
    AddTables(Vec<Name>),
    SetTables(Vec<Name>),
    DropTables(Vec<Name>),
    SetOptions(Vec<StorageOption>),
}
