# The image and the chart

**Problem.** A platform team had nothing to install on Kubernetes, and our machines have no container engine.

**The image** is 29 MB. It holds `holdup`, `etcd`, `cp`, the libraries that `ldd` lists with their copyright files, and the adapters. `umoci` packs it without root.
A Debian base would need a mirror or a registry when the image is made, and would add a shell. `cp` is there so that an init container can give a job's pod its adapter.

**Zones.** A pod cannot read its node's labels in the versions that the chart supports. An init container could ask the API server, but that needs a role and a token in every peer.
A volume cannot leave its zone in any case, so each zone has a StatefulSet, and its peers get the zone as an argument.

**Updates** are `OnDelete`. A rolling update to a new release would stop for good at its first pod, which cannot become ready beside old peers. And the zones' sets would roll at the same time,
since a disruption budget does not bind updates.

**Service links are off.** Every option of a peer can be a `HOLDUP_` variable, and Kubernetes would make such variables from the names of Services.

**The test** runs a real API server and the StatefulSet controller in a namespace that enforces the `restricted` standard, so the pods that it runs are ones that admission let through.
It takes 43 s. A wildcard certificate serves etcd only because reverse look-ups give pods' names, which a headless Service with `publishNotReadyAddresses` provides. In the test `/etc/hosts` does.
