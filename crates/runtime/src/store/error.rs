//! Storage failures, classified by what the operator must do.

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    #[error("the store is corrupt: a row of table {table} does not decode")]
    UndecodableRow { table: &'static str },
}
