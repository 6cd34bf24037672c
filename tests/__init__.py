"""The tests that are written in Python. Those in Rust lie beside their crates."""
