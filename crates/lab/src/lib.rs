//! Many nodes in network namespaces, on shaped links.
