"""The tables and the plot of docs/simulation.md."""
