"""The tables and the plot of docs/internals/simulation.md."""
