<?xml version="1.0" encoding="UTF-8"?>
<!-- Bundles the pages with esbuild. It and the libraries come from Maven, so a build needs no Node.js. -->
<project default="bundle">
  <property name="source" location="src/main/page"/>
  <property name="work" location="${project.build.directory}/page"/>
  <property name="out" location="${project.build.outputDirectory}/aloof/web/page"/>
  <condition property="system" value="macos" else="linux">
    <os family="mac"/>
  </condition>
  <condition property="processor" value="arm64" else="x64">
    <os arch="aarch64"/>
  </condition>

  <target name="bundle">
    <unzip dest="${work}/libraries" overwrite="false">
      <restrict>
        <path refid="maven.plugin.classpath"/>
        <name regex="webjars"/>
      </restrict>
      <patternset includes="**/*.js,**/*.d.ts,**/*.css,**/package.json" excludes="**/*.development.js,**/legacy/*.js,**/*codemods/**"/>
      <chainedmapper>
        <regexpmapper from="^META-INF/resources/webjars/([^/]+)/[^/]+/(.+)$$" to="\1/\2"/>
        <filtermapper>
          <replacestring from="tanstack__" to="@tanstack/"/>
        </filtermapper>
      </chainedmapper>
    </unzip>
    <untar dest="${work}" compression="gzip" overwrite="false">
      <javaresource name="esbuild-${system}-${processor}-0.25.9-mvnpm-0.0.13.tgz" classpathref="maven.plugin.classpath"/>
      <patternset includes="package/bin/esbuild"/>
      <flattenmapper/>
    </untar>
    <chmod file="${work}/esbuild" perm="+x"/>
    <exec executable="${work}/esbuild" dir="${source}" failonerror="true">
      <env key="NODE_PATH" value="${work}/libraries"/>
      <arg line="main.tsx index.html icon.svg --bundle --minify --format=esm --jsx=automatic --tsconfig-raw={}"/>
      <arg line="--loader:.html=copy --loader:.svg=copy --log-level=warning"/>
      <arg value="--outdir=${out}"/>
    </exec>
  </target>
</project>
