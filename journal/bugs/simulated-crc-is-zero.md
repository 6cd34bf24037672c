# Simulated tables' manifests had a CRC of 0

**Found by** a long run of the simulator, by an auditor (a model). 43 of 5,000 histories of tables failed with "is in the manifest, but is not as it was written".

**Cause.** The simulator's, not the product's. Once simulated parts were read back they got real CRCs, but the simulated worker still put 0 in a table's summary.
A command that checked a committed part against its manifest rightly objected.

**Fix.** The summary has the part's CRC. **Cost:** none.

**Test.** `a_simulated_table_s_manifest_has_the_crcs_of_its_parts`.
